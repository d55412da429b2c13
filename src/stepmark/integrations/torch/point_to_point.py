"""`send` and `recv`. Each direction of each pair has its own connection and thread."""

from collections import defaultdict, deque

import torch
import torch.distributed as dist

from stepmark.integrations.torch.collective_thread import CollectiveThread
from stepmark.integrations.torch.collectives import (
    TensorCollectives,
    view_transferable_tensor,
    write_tensor,
)


class PeerChannel:
    """A group of two, whose rank 0 sends. Receives complete in the order of their calls."""

    def __init__(self, thread: CollectiveThread) -> None:
        self.thread = thread
        self._received: dict[int, deque[torch.Tensor]] = defaultdict(deque)

    def send(self, tensor: torch.Tensor, tag: int) -> dist.Work:
        message = tag, view_transferable_tensor(tensor)
        return self.thread.submit(lambda group: group.broadcast_value(message), [tensor], [tensor])

    def receive(self, tensor: torch.Tensor, tag: int) -> dist.Work:
        def receive_message(group: TensorCollectives) -> None:
            while tag not in self._received:
                received_tag, value = group.broadcast_value(None)
                self._received[received_tag].append(value)
            write_tensor(tensor, self._received[tag].popleft())
            if not self._received[tag]:
                del self._received[tag]

        return self.thread.submit(receive_message, [], [tensor])
