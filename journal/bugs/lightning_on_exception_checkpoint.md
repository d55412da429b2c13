# `OnExceptionCheckpoint` prevented the resume after a stop

**Found by** the field tester, a model. The replay check failed at `progress/settings`.

**Cause.** The callback wrote its file at the stop, and Lightning loaded that although `ckpt_path` was `None`. It does the same with Slurm's `hpc` files.

**Fix.** A fit loads no file, whichever Lightning has chosen.

**Cost.** None.

**Test.** `test_fit_ignores_the_file_of_an_earlier_exception`.
