# A coordinator logged a traceback as the job ended

**Found by** a chance failure of `test_status_and_output_never_go_backwards`, whose job finished correctly.

**Cause.** In Python 3.11, `loop.sock_accept` sets the result of a cancelled future if a connection arrives in the loop
iteration that closes the server.

**Fix.** The server waits for its listener with an event, and accepts in its own task.

**Test.** `test_server_that_closes_as_a_connection_arrives_logs_no_error` in `tests/unit/transport/test_admission.py`.

**Cost.** None.
