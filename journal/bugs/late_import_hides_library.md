Status: fixed

# A library on a path that a late import adds was not compared

**Found by** the state tester, a model.

**Symptom.** A module that the job's function imports added a directory to `sys.path`, and imported a library from it. After an upgrade of that library,
the resume exited 0 with another result. Release 0.5.0 refused it.

**Cause.** The [prediction of late imports](spare_library_version_fails_job.md) searched before the path existed, and `find_version` cached that it had found nothing.

**Fix.** `sys.path` is part of the cache's key. A restore's prediction had the same effect on an import in a later step, also in 0.5.0, and
bypassing the cache for the new prediction alone had left that.

**Test.** `test_library_on_a_path_that_a_late_import_adds_is_compared`. **Cost.** Another search after a change of `sys.path`.
