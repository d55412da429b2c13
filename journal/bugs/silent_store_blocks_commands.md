Status: open. 0.5.0 has it too.

# A store that never replies blocks `export` and `archive` for over 15 minutes

- **Found by** the last tester of the operator's tools, a model, on real processes.
- **Symptom.** A proxy before SeaweedFS accepted requests and sent no reply, from the first data file on. After 900 s, `export` and `archive` had neither printed a line nor ended.
  The manual promises retries for about a minute. With an endpoint that was silent from the start, 0.5.0 had begun its second of ten attempts after 240 s. One that closes its connections failed the command in 76 s.
  SIGTERM ended both commands in 21 s, and the next overwrite succeeded.
- **Cause.** `call_with_retries` counts attempts, not seconds. Inside each attempt, s3fs and botocore repeat a request with a read timeout of 15 s.
- **Tried.** Nothing was built. A deadline between attempts leaves the first one, which takes minutes. Lowering the backend's retries would also change a job's copies, and there was no time to test that under faults.
- **Test.** `test_attempt_that_has_taken_many_minutes_is_not_retried` is the expected failure. It covers only the outer retries.
