# A paused `logs --copy-to` deleted the lines of a later copy

- **Found by** the operator's tester, a model, who suspended one command before its write while a second ran.
- **Symptom.** Both exited 0, and the archive lacked the second command's lines.
- **Cause.** The command took the destination's claim, but never checked that it still held it. `export` and `archive` do.
- **Fix.** It checks the claim after the file's last chunk, before the file gets its name.
- **Test.** `test_paused_copy_keeps_the_lines_of_its_successor`.
- **Cost.** One listing.
