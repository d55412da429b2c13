# The documented serving command dropped the failure domains

**Found by** the operator tester, a model. A job with racks was served without `--failure-domain`, as the manual shows. Each machine then counted
as a domain, so a repair or a drain put several fragments of a part into one rack, and the loss of racks lost data.

**Cause.** A node's domain came only from its current command.

**Fix.** `launch.json` has the last `--failure-domain` of each `--host`, which applies if the option is absent, with or without a target. A directory
that moves to another host does not bring its rack along. If the file is damaged or unreadable, the node starts with the default and a warning.

**Tests.** `test_serving_machines_keep_their_failure_domains`, and `tests/unit/launch/test_stored_failure_domain.py`.

**Cost.** One optional field. Omitting the option no longer resets it. An empty directory, or one of 0.3.0, has no stored value and needs the option.
