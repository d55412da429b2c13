"""The failure that a worker answers with a rollback."""


class ExchangeError(Exception):
    """The group is unusable. peer_rank is None when the cause is a local abort."""

    def __init__(self, peer_rank: int | None, reason: str = "the connection failed") -> None:
        super().__init__(peer_rank, reason)
        self.peer_rank = peer_rank
        self.reason = reason

    def __str__(self) -> str:
        peer = "" if self.peer_rank is None else f" with rank {self.peer_rank}"
        return f"exchange{peer} failed: {self.reason}"
