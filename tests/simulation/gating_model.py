"""Gates most uploads. The real choice never would, because a simulated part has a few bytes."""

import random

from stepmark.coordinator.checkpoint.receivers import compute_receiver_weights
from stepmark.coordinator.checkpoint.upload_mode import UploadModes


class RandomUploadModes(UploadModes):
    def __init__(self, cluster, rng: random.Random) -> None:
        super().__init__()
        self._cluster, self._rng = cluster, rng

    def choose_gated_seconds(self, model) -> float:
        if self._rng.random() < 0.2:
            return 0.0
        self.step_seconds = self._cluster.settings.step_seconds
        self.update_receiver_weights(())
        return 48.0

    def update_receiver_weights(self, reports) -> None:
        """The weights may name hosts that are down, or that have no storage node."""
        self.receiver_weights = compute_receiver_weights(
            {host.name: self._rng.choice((0.0, self._rng.random())) for host in self._cluster.hosts}
        )
        self._cluster.log_event("simulator", "gating", weights=self.receiver_weights)
