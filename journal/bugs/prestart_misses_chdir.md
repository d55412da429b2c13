# A prestarted rank continued with stale file content

- **Found by** the tester of assumptions, a model.
- **Symptom.** The set-up had read a file after a `chdir` through a link that was later switched, or had read an SQLite database that
  another process updated before the set-up ended. The standby was promoted with the old content.
- **Cause.** The tracer ignored `chdir`. It took every open with `O_RDWR` or `O_CREAT` for a write, and accepted all changes of such a file
  until the set-up's end.
- **Fix.** The tracer records `chdir`, and follows the calls that really write. It compares a recorded file before each, and records it
  again afterwards, so the acceptance at the set-up's end is deleted. A listing is a set of names that own writes update. The same change
  compares the ctime unless the link count has changed, and discards a set-up that has read from a TCP connection or from a Unix socket that
  it connected. The sockets of the C library's name services do not count. Discarding at `connect` was rejected: it misses a connection that
  the import has opened, and counts a DNS lookup.
- **Test.** `test_change_after_an_early_read_is_reported`, `test_change_by_another_process_during_the_setup_is_reported`,
  `test_read_from_a_server_is_reported` and `test_change_of_a_download_is_reported` in `tests/unit/worker/test_early_reads.py`.
- **Cost.** A set-up that asks a server, as `from_pretrained` does without `HF_HUB_OFFLINE=1`, or that writes a file through a mapping, runs
  again in each recovery. The tracer reads a descriptor's link for each `read` and `write`.
