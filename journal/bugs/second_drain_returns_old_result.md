# A second `drain` returned the result of the first

**Found by** a tester, a model. A drained machine had rebooted and rejoined. `drain` exited 0 at once, and the machine
went on storing fragments.

**Cause.** The command accepted the completion for any launcher that it had seen, and the old one was still listed.

**Fix.** It needs a completion for every launcher of the machine's last listing, from a leader with a confirmed quorum.
The record no longer keeps a completion after the machine's relaunch.

**Test.** `test_drain_ignores_the_completion_for_an_earlier_launcher` in `tests/unit/cli/test_repeated_commands.py`. It
replaces the case `relaunched` of `test_drain_is_repeated_until_the_record_has_its_completion`, which expected exit code 0
for a machine that had rejoined.

**Cost.** If a machine rejoins before the command has seen its result, the command waits for a second drain.
