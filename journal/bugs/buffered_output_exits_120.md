# Readers exited 120 if standard output was full or its pipe closed

**Found by** the tester of guards, a model. They printed `Exception ignored`.

**Cause.** A command left its short output to the interpreter's last flush.

**Fix.** `main` flushes it, and exits 1: with the error for a full device, and silently for a closed pipe.

**Test.** `tests/unit/cli/test_unbuffered_output.py`.

**Cost.** None.
