# `--allow-change` ignored unknown names, and a repeated command accepted a second dataset

**Found by** models that timed the commands and read the code. A misspelled name had no effect. A scheduler that kept `--allow-change dataset` in its command accepted every later change.

**Cause.** A name may be a library's, which only the ranks know. Nothing recorded that the option had been there before.

**Fix.** After the restore, the ranks refuse a name that is no setting, and no installed or saved library. A snapshot records that its launch had the option.
Another `dataset` fingerprint then needs `dataset@STEP`. A `TorchLoader` has no such fingerprint, so it asks for the same consent
when its records differ, or before it continues by count.

**Cost.** Two intended changes in successive launches need the longer option for the second.

**Test.** `test_misspelled_name_of_a_change_is_refused` and `test_repeated_option_accepts_no_second_change_of_the_dataset`, with its neighbour for a `TorchLoader`.
