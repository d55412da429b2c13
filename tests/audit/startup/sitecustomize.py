"""Python imports this in each process of an audited launcher."""

import sys

if "stepmark.launch.node_main" in sys.orig_argv and "agent-" in sys.orig_argv[-1]:
    from tests.audit.probes import install_agent_probes

    install_agent_probes()
elif "stepmark.worker.main" in sys.orig_argv:
    from tests.audit.probes import install_worker_probes

    install_worker_probes()
