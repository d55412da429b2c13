"""The simulated job's variables outside its state, and the checks of launches and recoveries."""

from stepmark.protocol.agent import Assignment
from stepmark.quorum.record import ControlRecord
from tests.simulation.checker import get_step, require

NAME_PERIOD_STEPS = 3
"""The names change after this many steps, so that each recovery has some to record."""


class LaunchModel:
    def __init__(self, cluster) -> None:
        self.are_variables_declared = not cluster.settings.has_unsaved_variables
        self._cluster = cluster
        self._launch_id = cluster.launch_id
        self._earlier_generation = 0
        """The last generation of the earlier launches."""
        self._losses: list[tuple[int, int, tuple[str, ...]]] = []
        self._recorded_names: set[str] = set()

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
        is_checked = is_recovery or not assignment.may_lose_variables
        require(is_checked, "launch", "a new launch may lose variables")

    def observe_loss(self, generation: int, step: int, names: tuple[str, ...]) -> None:
        if names:
            self._losses.append((generation, step, names))

    def observe_commit(self, record: ControlRecord) -> None:
        recorded = {variable.name for variable in record.lost_variables}
        for generation, step, names in self._losses:
            is_later = generation <= record.version.generation and step < get_step(record)
            require(not is_later or recorded.issuperset(names), "variables", f"{names} unrecorded")
        if record is self._cluster.checker.newest:
            require(recorded >= self._recorded_names, "variables", "a recorded name was dropped")
            self._recorded_names = recorded
        if self.are_variables_declared:
            return
        require(not (record.finished and self._losses), "variables", "finished after a loss")
        for checkpoint in record.checkpoints:
            ranks = range(record.world_size)
            expected = {name for rank in ranks for name in self.list_names(rank, checkpoint.step)}
            is_equal = list(checkpoint.unsaved_variables) == sorted(expected)
            require(is_equal, "variables", f"step {checkpoint.step} must name {expected}")
