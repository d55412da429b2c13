# An earlier commit resumed a newer run with a wrong result

- **Found by** the coordinator's tester, a model. Release 0.5.0 refuses such a run.
- **Symptom.** Commit bc3e87d5 began a job, a later one continued it past a step that adds a hook, and bc3e87d5 finished it. The hook was missing, and the exit code was 0.
- **Cause.** The state had gained `hook_layouts` and `step_values`, and the record `former_names`, under the same format version. An earlier reader ignores unknown fields. Several messages had new fields too.
- **Fix.** The envelope has version 8, and the protocol version 10.
- **Test.** `test_written_format_is_newer_than_that_of_a_stored_run`.
- **Cost.** The first resume converts a run of bc3e87d5, like one of a release.
