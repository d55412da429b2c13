# A recovery silently emptied a manager's dict

**Found by** a tester of the known client reports, a model. 20 of 30 keys were left.

**Cause.** A proxy's pickle holds only an address.

**Fix.** The digest reads the referent of a dict, list, array, value or namespace proxy.

**Left.** Proxies of queues and of registered classes are not read.

**Test.** `test_proxy_of_a_manager_is_named_only_if_its_referent_changes` in
`tests/unit/state/test_hidden_progress.py`. The script holds once its harness takes the refusal's text, `no
checkpoint holds the value of`, for a report.

**Cost.** One copy of each unchanged referent at each snapshot; not measured.
