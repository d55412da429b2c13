"""Python imports this in each process of an audited launcher."""

import sys

from tests.audit import archive_probes, probes

_node_name = sys.orig_argv[-1] if "stepmark.launch.node_main" in sys.orig_argv else ""
if "agent" in _node_name:
    probes.install_agent_probes()
    archive_probes.install_archive_probes()
elif "coordinator" in _node_name:
    probes.install_coordinator_probes()
elif "storage" in _node_name:
    probes.install_storage_probes(_node_name)
elif "stepmark.worker.main" in sys.orig_argv:
    probes.install_worker_probes()
