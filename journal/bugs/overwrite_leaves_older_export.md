# `export --overwrite` left the files of an older step

**Found by** the tester of known cluster faults, a model. A weights export and a state export of different steps lay side by
side.

**Cause.** Each kind deleted only its own files.

**Fix.** Both kinds delete what `list_earlier_files` returns, named adapters included.

**Test.** `tests/unit/tools/test_weights_export.py` (`test_overwrite_deletes_named_adapters_and_a_state_export`) and
`tests/cluster/tools/test_export_command.py`. The script holds.

**Cost.** A weights export of 0.3.0 has no file list, and stays.
