"""The simulated job's variables outside its state, and the checks of launches and recoveries."""

from stepmark.protocol.agent import Assignment
from stepmark.quorum.record import ControlRecord
from tests.simulation.checker import require

NAME_PERIOD_STEPS = 3
"""The names change after this many steps, so that the manifests differ."""


class LaunchModel:
    def __init__(self, cluster) -> None:
        self.are_variables_declared = not cluster.settings.has_unsaved_variables
        self._cluster = cluster
        self._launch_id = cluster.launch_id
        self._earlier_generation = 0
        """The last generation of the earlier launches."""

    def list_names(self, rank: int, step: int | None) -> tuple[str, ...]:
        """Return the undeclared variables that a rank's snapshot names. Odd ranks have none."""
        if self.are_variables_declared or step is None or rank % 2:
            return ()
        return ("common", f"rank_{rank}_period_{step // NAME_PERIOD_STEPS}")

    def observe_relaunch(self) -> None:
        self._launch_id = self._cluster.launch_id
        versions = self._cluster.checker.synced
        self._earlier_generation = max((version.generation for version in versions), default=0)

    def observe_assignment(self, assignment: Assignment) -> None:
        if self._launch_id != self._cluster.launch_id:
            return  # A scenario has replaced only some launchers, and makes its own assertions.
        is_recovery = (assignment.checkpoint_generation or 0) > self._earlier_generation
        accepted = assignment.accepted_changes
        expected = () if is_recovery else self._cluster.config.allowed_changes
        require(accepted == expected, "launch", f"accepted {accepted}, expected {expected}")

    def observe_commit(self, record: ControlRecord) -> None:
        if self.are_variables_declared:
            return
        for checkpoint in record.checkpoints:
            ranks = range(len(checkpoint.parts))
            expected = {name for rank in ranks for name in self.list_names(rank, checkpoint.step)}
            is_equal = list(checkpoint.unsaved_variables) == sorted(expected)
            require(is_equal, "variables", f"step {checkpoint.step} must name {expected}")
