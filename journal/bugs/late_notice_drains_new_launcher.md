# A notice drained the command that a reboot had started

**Found by** the client history of seed 80,020. A machine lost power just after SIGTERM, and the job then removed its restarted command.

**Cause.** The request named only the machine, and a coordinator applied it to every launcher that it knew there on arrival.
A delayed request reproduces the symptom in the simulator. The recorded history does not show the delay itself.

**Fix.** A launcher's notice has its launch id. `stepmark drain` still names the machine.

**Test.** `test_notice_that_arrives_after_a_reboot_does_not_drain_the_new_launcher`.
