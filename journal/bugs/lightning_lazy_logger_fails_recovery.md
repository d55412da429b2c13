# A logger that opened its output at the first record failed the first recovery

**Found by** the tester of the library's fixes, a model. It held a placeholder for its `csv.DictWriter`, or a flag without its file. No release had this bug.

**Cause.** The attributes of a job's loggers had just become saved, except for files.

**Fix.** A library's object other than data belongs to the process. If a step has opened one, the logger's booleans do too, because one may say so.

**Cost.** Such a logger's other booleans start afresh. A library's object that holds progress is not saved, as before.

**Test.** `test_job_equals_its_framework_alone` with both fits.
