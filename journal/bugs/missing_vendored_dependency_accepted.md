Status: fixed, unless only a step or a child process imports the library.

# A resume accepted the installed library in place of a vendored one

- **Found by** the tester of the last small fixes, a model, by reading [the fix for vendored libraries](vendored_dependency_refuses_resume.md). Release 0.5.0 refuses this resume.
- **Symptom.** The job's function put `vendor` first on `sys.path`, and a library imported its dependency from there. That directory was deleted after a stop. The resume used the installed version, and exited 0 with other output.
- **Cause.** The two copies have different keys, and only equal keys were compared.
- **Fix.** A restore compares a saved vendored copy with the installed one, if the set-up has imported only the latter and the snapshot lacks it.
- **Why the rest stays.** After the restore, the first import of the installed copy is also what an unchanged job does if its child had the vendored one. The record does not say which process imported a copy.
  Such an unchanged job could not resume before the earlier fix, so that fix stays.
- **Rejected,** by reasoning. A restore could require the vendored file, but its path may differ between machines.
- **Test.** `test_installed_dependency_cannot_replace_the_one_that_shadowed_it`. Its case with an import after the restore is expected to fail.
- **Cost.** A job is refused if only its resume imports the installed copy before the loop, and a child had another version.
