# Options that are not UTF-8 ended a launch with a traceback

- **Found by** the operator's tester, a model, for `--archive`. The network tester found the same for `--allow-change`, `--failure-domain`, `--job-name` and `--token-file`.
- **Cause.** Messages and launch files hold UTF-8, and only `--dir`, the target and the job's arguments were checked.
- **Fix.** A launch also checks these options, `--from-archive` and the TLS paths, and exits 2 with the option's name. Paths that only a reader opens may still hold any bytes.
- **Test.** `test_option_that_is_not_utf_8_is_refused_by_name`.
