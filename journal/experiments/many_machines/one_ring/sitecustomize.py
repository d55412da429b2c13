"""Places all objects on one ring of storage nodes, without holder groups. See compare_codes.py."""

import sys

if "stepmark.launch.node_main" in sys.orig_argv and "coordinator" in sys.orig_argv[-1]:
    from stepmark.coordinator import membership

    membership.update_holder_groups = lambda *_: ()
