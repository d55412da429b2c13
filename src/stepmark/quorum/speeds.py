"""What the control record keeps of measured speeds. It affects only which agent runs a rank."""

from msgspec import Struct, field


class Move(Struct, frozen=True):
    rank: int
    source: str
    """The machine that the rank leaves."""
    target: str
    """The name of the agent that takes it."""
    work: float
    """On the source, as a multiple of the median rank's."""
    expected_work: float


class Speeds(Struct, frozen=True, omit_defaults=True):
    machines: dict[str, tuple[float, int]] = field(default_factory=dict)
    """The slowness of each machine that a rank has left, and the step of that measurement."""
    weights: dict[int, float] = field(default_factory=dict)
    """The work of each heavy rank on a machine of median speed."""
    unimproved_ranks: tuple[int, ...] = ()
    """The ranks that gained nothing in the last evaluated batch."""
    moves: tuple[Move, ...] = ()
    """The last batch, until its result is measured."""
    batch_count: int = 0
    step_seconds: float = 0.0
