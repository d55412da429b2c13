# `pin` exited 0 for a checkpoint that was already deleted

**Found by** the tester of the known cluster issues, a model. It ran on the machine of a leader that was cut off.

**Cause.** Any record that showed the pin satisfied the command.

**Fix.** `pin`, `pin --remove` and `rollback` return only when a committed record lists their own id.

**Test.** `test_pin_fails_if_only_an_earlier_record_shows_its_effect` in `tests/unit/cli/test_repeated_commands.py`. The
script holds.

**Cost.** One record write for an edit that changes nothing.
