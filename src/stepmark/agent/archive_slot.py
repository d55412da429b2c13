"""The one archive task that an agent runs at a time. No I/O happens here."""

from stepmark.agent.actions import AgentAction, CancelTransfer, StartArchiveTask
from stepmark.agent.buffer_content import BufferContent
from stepmark.protocol.agent import ArchiveTask
from stepmark.protocol.archive import ArchiveResult, CopyObject


class ArchiveSlot:
    def __init__(self) -> None:
        self.result: ArchiveResult | None = None
        """Reported for as long as the directive has its task."""
        self._running: ArchiveTask | None = None

    def finish_task(self, result: ArchiveResult) -> None:
        self._running, self.result = None, result

    def reconcile_task(
        self, task: ArchiveTask | None, contents: list[BufferContent]
    ) -> list[AgentAction]:
        task_id = task and task.task_id
        if self._running:
            return [] if self._running.task_id == task_id else [CancelTransfer("archive")]
        if self.result and self.result.task_id != task_id:
            self.result = None
        if task is None or self.result:
            return []
        self._running = task
        indexes = {
            content.seal.part_digest: i for i, content in enumerate(contents) if content.seal
        }
        if isinstance(work := task.work, CopyObject) and work.key.kind == "part":
            return [StartArchiveTask(task, indexes.get(work.sources[0].digest))]
        return [StartArchiveTask(task, None)]
