"""Tells whether two records of one job id belong to one history.

Copies of a run directory share the job id, the node ids and the versions, but no later launcher.
"""

from typing import NamedTuple

from stepmark.quorum.record import ControlRecord

MAX_WRITERS = 6
"""In the report of a storage node that has applied a commit since its start."""


class Lineage(NamedTuple):
    """Of a record that may be uncommitted. Each earlier sequence is committed."""

    sequence: int = 0
    writers: tuple[tuple[int, int], ...] = ()
    """The launch id of each recent leader and the sequence of its last write, newest first."""
    launch_generation: int = 0
    is_truncated: bool = False

    def has_writer(self, launch_id: int) -> bool:
        return launch_id in dict(self.writers)

    def get_committed_writer(self) -> int:
        """Return the launch id that wrote the previous sequence, or 0 without any writer."""
        for launch_id, sequence in self.writers[1:2]:
            if sequence == self.sequence - 1:
                return launch_id
        return self.writers[0][0] if self.writers else 0

    def is_launched_from(self, record: ControlRecord) -> bool:
        """Whether a later launch wrote all that follows record and its pending successor."""
        writers = create_lineage(record).writers
        # A write-back, or a write by a launcher that is not yet recorded, may follow the restart.
        if not (
            record.index.next_attempt and writers and writers[0][0] in record.launch.launch_ids
        ):
            return False
        sequences = [sequence for key, sequence in self.writers if key in record.launch.launch_ids]
        return (
            self.launch_generation > record.version.generation
            and bool(sequences)
            and max(sequences) <= record.version.sequence + 1
        )

    def diverges_from(self, other: "Lineage") -> bool:
        return self._lacks_commit_of(other) or other._lacks_commit_of(self)

    def _lacks_commit_of(self, other: "Lineage") -> bool:
        launch_id, sequence = other.get_committed_writer(), other.sequence - 1
        writers = dict(self.writers)
        if other.sequence > self.sequence:
            return False
        if len(other.writers) < 2 and launch_id not in writers:
            return False  # Formats 1 and 2 name no writer, so other may show only its last write.
        if self.is_truncated and sequence < self.writers[-1][1]:
            return False
        return writers.get(launch_id, 0) < sequence


NO_LINEAGE = Lineage()


def create_lineage(record: ControlRecord, max_writers: int | None = MAX_WRITERS) -> Lineage:
    """The version vector has the sequence that precedes each write."""
    writers = [(key, sequence + 1) for key, sequence in record.archive.version_vector.items()]
    writers.sort(key=lambda writer: writer[1], reverse=True)
    newest = tuple(writers[:max_writers])
    is_truncated = len(newest) < len(writers)
    return Lineage(record.version.sequence, newest, record.launch.first_generation, is_truncated)
