Status: open

# A machine that reboots while the job ends never exits

**Found by** the tester of known cluster faults, a model. It shows `waiting: no coordinator answers` until it is ended.

**Why no fix is possible.** Take a machine that crashed at step S and starts again. In one history the others have finished the job and exited.
In the other, all crashed at S, and their commands have not started yet. Its directory, its command and the refused connections are the same. A
timeout would therefore end the first machine of a resume whose other machines are late, and that resume would then lack it.

A limit of hours has the same fault after a long outage, and `finished` in the archive does not rule out an extension whose other machines are late. Both were judged by reading.

If a coordinator is still up, the machine gets the outcome from the leader. A paused machine exits, because it knows that no launch has ended it.
