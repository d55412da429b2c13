import signal

import pytest

from stepmark.agent.machine import AgentMachine
from stepmark.quorum.messages import NodeInfo


@pytest.mark.parametrize(
    ("exit_code", "is_load_error"),
    [
        *((-number, False) for number in (signal.SIGKILL, signal.SIGTERM, signal.SIGHUP)),
        (-signal.SIGINT, False),
        (-signal.SIGSEGV, True),
        (1, True),
    ],
)
def test_only_a_crash_counts_as_a_load_error(exit_code, is_load_error):
    machine = AgentMachine(NodeInfo(1, 1, "agent", "machine", "domain", ("localhost", 1)), 5.0)
    (publish,) = machine.handle_worker_exit(0.0, exit_code)
    assert (publish.message.load_error is not None) == is_load_error
