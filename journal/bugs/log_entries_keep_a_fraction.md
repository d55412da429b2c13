# `logs` silently dropped the start of a log of 9 MB

**Found by** the tester of the operator's tools, a model. It printed 337,177 of 500,000 lines.

**Cause.** The limit of 16 MiB applied to the JSON entries, which have about 110 bytes beside their text.

**Fix.** The entries rotate with the plain log, and are read in pieces. Once lines are dropped, a line in their position says so.

**Test.** `test_command_has_every_line_of_the_plain_log_and_names_a_rotation`.

**Cost.** With lines of 19 bytes, a rank's entries take up to 230 MB instead of 32 MiB, and never more than 512 MiB.
