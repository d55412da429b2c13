"""How a group blocks. Its owner may observe the waits."""

import select


class Waiter:
    def begin_collective(self, step: int) -> None:
        pass

    def wait_for_peers(self, poller: "select.poll") -> None:
        """Return once poller has an event."""
        poller.poll()

    def end_collective(self) -> None:
        pass
