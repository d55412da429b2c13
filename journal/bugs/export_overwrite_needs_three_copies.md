Status: open

# `export --overwrite` needs room for three exports, and then cannot recover

**Found by** the tester of the operator tools' fixes, a model.

**Trigger.** A destination with room for 2.4 exports of 2 ranks (by reading, any job with up to 8 ranks, or `--rank N`).

**Symptom.** ENOSPC, exit 1. The manifest then names the staged files of the new step, while the documented names `rank-N.safetensors` hold the old
step. A repeated command fails too, because both sets stay. Release 0.5.0 succeeds on the same disk.

**Cause.** `safetensors_writer.export_checkpoint` keeps the old files after it has published the staged ones. `unstage_file` then writes a third,
partial copy of up to 8 ranks at once. After the first publication no manifest names the old files, so a directory could delete them, or link the
staged ones.

**Test.** `tests/known_bugs/operations/export_overwrite_needs_three_copies.py`, an expected failure. No fix has been tried.
