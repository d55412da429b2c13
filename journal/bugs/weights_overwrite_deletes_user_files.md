# `export --weights --overwrite` deleted the user's files

**Found by** the archive tester, a model. A `config.json` beside an export disappeared.

**Cause.** The command deleted five fixed names, whatever had written them.

**Fix.** A weights export lists its files in its safetensors metadata, so it has the same files as `save_pretrained`.
`export/earlier_files.py` finds what earlier exports wrote, and only that is deleted, last. A full model beside an adapter of
unknown origin is refused. `archive --overwrite` deletes a file only if the earlier record names it or its name is its
digest.

**Test.** `tests/unit/tools/test_weights_export.py` (`test_overwrite_keeps_the_files_that_no_export_wrote`) and
`tests/cluster/tools/test_archive_command.py`. The script holds.

**Cost.** Two small reads for each candidate file. The files of a weights export of 0.3.0 are replaced but never deleted.
