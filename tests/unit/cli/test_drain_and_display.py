import pytest
from msgspec.structs import replace

from stepmark.cli.display import ProgressDisplay
from stepmark.cli.operate import check_can_drain
from stepmark.errors import UsageError
from stepmark.protocol.control import JobStatus, NodeStatus

ROLES = {
    "a": ("agent", "storage", "coordinator"),
    "b": ("agent", "storage"),
    "c": ("agent",),
    "d": ("storage",),
    "e": ("storage",),
}
STATUS = JobStatus(
    state="running",
    workers=2,
    nodes=tuple(
        NodeStatus(role, role, machine, 1, "", (machine, 1), failure_domain=machine)
        for machine, roles in ROLES.items()
        for role in roles
    ),
)


@pytest.mark.parametrize(
    ("machine", "drained", "expected"),
    [
        ("a", (), "0 coordinator"),
        ("c", ("b",), "1 agent"),
        ("d", ("b",), "2 storage nodes remain and the job needs 3"),
        ("d", ("b", "e"), "1 storage failure domains"),
    ],
)
def test_drain_that_would_stop_the_job_is_refused(machine, drained, expected):
    check_can_drain(STATUS, "b")
    with pytest.raises(UsageError, match=expected):
        check_can_drain(replace(STATUS, drained=drained), machine)


def test_spare_that_cannot_run_the_job_does_not_allow_a_drain():
    nodes = tuple(replace(node, name=f"{node.machine}/{node.role}") for node in STATUS.nodes)
    status = replace(STATUS, nodes=nodes, refused_spares={"c/agent": "its code differs"})
    with pytest.raises(UsageError, match="1 agent"):
        check_can_drain(status, "b")


def test_job_text_cannot_control_the_terminal(capfd):
    with ProgressDisplay() as display:
        display.show_log_line(b"10%\r[bold]\x1b[2J\xff\n")
        display.show_status(JobStatus(state="failed", message="\x1b]0;title\x07"))
    assert tuple(capfd.readouterr()) == ("[bold]\\x1b[2J\ufffd\n", "failed: \\x1b]0;title\\x07\n")
