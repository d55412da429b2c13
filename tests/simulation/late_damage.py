"""Faults between a snapshot and its commit. Each one starts at the protocol event that it needs."""

from stepmark.quorum.messages import FragmentsConfirmed
from tests.simulation.tolerance import can_lose_fragments

LONG_STEP_SECONDS = 90.0


def call_after_read_back(cluster, callback, condition=lambda: True):
    """Call callback with the disk and the new fragments of the next holder that has read some."""

    def observe_message(source, _target, message):
        if isinstance(message, FragmentsConfirmed) and message.lost == () and condition():
            attempt = (message.generation, message.attempt)
            fragments = [f for f in source.disk.fragments if f.key[:2] == attempt]
            if fragments and message.round_number == 1:
                cluster.network.filters.remove(observe_message)
                callback(source.disk, fragments)

    cluster.network.filters.append(observe_message)


def call_during_upload(agent, callback):
    """Call callback with the buffer's index, after the next upload has started."""

    def upload_with_damage(action):
        del agent.transfers.upload_part
        agent.call_later(0.0001, callback, action.buffer_index)
        return agent.transfers.upload_part(action)

    agent.transfers.upload_part = upload_with_damage


class LateDamage:
    def __init__(self, cluster, rng, fault_seconds, stop_job):
        self._cluster = cluster
        self._rng = rng
        self._stop_job = stop_job
        for _ in range(rng.randint(2, 8)):
            fault = rng.choice((self._corrupt_buffer, self._damage_after_read_back))
            cluster.loop.schedule(rng.uniform(0, fault_seconds), None, fault)
        if rng.random() < 0.5:
            cluster.held_step_seconds = LONG_STEP_SECONDS
            call_after_read_back(cluster, self._stop_in_long_step, self._is_held)

    def _corrupt_buffer(self):
        cluster, offset = self._cluster, self._rng.randrange(1 << 16)

        def corrupt_buffer(index):
            content = agent.machine.buffers.contents[index]
            # Nothing protects a snapshot before its seal, or a verified part during its restore.
            if content.snapshot and content.seal:
                cluster.log_event("faults", "buffer_corrupted", host=agent.host.name)
                cluster.corrupt_buffer(agent.host, index, offset)

        if agents := cluster.list_nodes("agent"):
            agent = self._rng.choice(agents)
            if self._rng.random() < 0.5:
                call_during_upload(agent, corrupt_buffer)
            else:
                corrupt_buffer(self._rng.randrange(len(agent.buffers)))

    def _damage_after_read_back(self):
        call_after_read_back(self._cluster, self._damage_fragments)

    def _damage_fragments(self, disk, fragments):
        cluster = self._cluster
        if can_lose_fragments(cluster, disk, fragments):
            cluster.log_event("faults", "read_fragments_damaged")
            self._rng.choice((cluster.delete_fragments, cluster.corrupt_fragments))(disk, fragments)

    def _is_held(self):
        leader = self._cluster.find_leader()
        group = leader and leader.machine.leader.group
        return group and group.checkpoints.is_held(group.reports)

    def _stop_in_long_step(self, disk, fragments):
        self._cluster.log_event("faults", "stop_in_long_step")
        self._cluster.held_step_seconds = 0.0
        self._damage_fragments(disk, fragments)
        self._cluster.loop.schedule(self._rng.uniform(0, LONG_STEP_SECONDS), None, self._stop_job)
