# A reader that SIGTERM ended delayed the nodes' exit

- **Found by** the coordinator's tester, a model, on real processes. It came with the [longer lease](paused_reader_loses_nodes.md).
- **Symptom.** After `timeout 4 stepmark output --follow` and a `stop`, the nodes exited after 32 s instead of 5 s.
- **Cause.** SIGTERM's default action skipped the release of the lease. Only `export` and `archive` handled that signal.
- **Fix.** Every command that takes a lease releases it, and then ends by the signal as before (`cli/termination.py`). The same case now takes 5 s.
- **Test.** `test_reader_releases_its_lease_at_sigterm`.
- **Cost.** The signal takes one request longer, or up to 20 s if the cleanup blocks.
