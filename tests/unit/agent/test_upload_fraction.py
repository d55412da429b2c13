"""An agent reports the sent fraction of its whole upload, and never that of an earlier one."""

import random
from contextlib import closing

import pytest

from stepmark.agent.actions import StartUpload
from stepmark.agent.machine import AgentMachine
from stepmark.agent.part_upload import PartUpload
from stepmark.parts.blocks import BlockView
from stepmark.parts.transfer import Transfer
from stepmark.parts.upload import Uploader
from stepmark.protocol.actions import Publish
from stepmark.protocol.agent import (
    AgentDirective,
    Assignment,
    Permit,
    Placement,
    Seal,
    Snapshot,
    Upload,
)
from stepmark.protocol.config import JobConfig
from stepmark.protocol.progress import Progress
from stepmark.quorum.messages import NodeInfo
from tests.unit.storage.fragment_cluster import (
    CREDENTIALS,
    GENERATION,
    JOB_ID,
    TIMEOUT_SECONDS,
    FragmentCluster,
    compute_digest,
)


def take_snapshot(machine, attempt):
    """The directive with the permit also resolves the previous attempt."""
    directive = AgentDirective(
        generation=1,
        sequence=attempt,
        assignment=Assignment(0, 1, {}, 0, {}, {}),
        permit=Permit(attempt, due=True, hold=True),
        placement=Placement((), 1),
    )
    machine.handle_directive(0.0, directive)
    machine.buffers.offer_free_buffer(directive)
    snapshot = Snapshot(1, attempt, attempt, 100, 0, 0, 0, True, False, {})
    machine.handle_worker_message(0.0, snapshot)
    return snapshot


def finish_seal(machine, snapshot):
    return machine.handle_upload_done(0.0, Upload(snapshot, seal=Seal(b"digest")))


def get_reported_fraction(actions):
    (report,) = (action.message for action in actions if isinstance(action, Publish))
    assert report.upload
    return report.upload_fraction


def report_fraction(machine, sent_fraction):
    """At each tick, the node assigns the fraction of its last transfer, also of an ended one."""
    machine.upload_fraction = sent_fraction
    return get_reported_fraction(machine.handle_tick(0.0, Progress()))


def test_fraction_of_the_previous_upload_is_not_reported():
    machine = AgentMachine(NodeInfo(1, 1, "agent", "machine", "domain", ("localhost", 1)), 5.0)
    finish_seal(machine, first := take_snapshot(machine, 1))
    assert report_fraction(machine, 0.9) == 0.9
    machine.handle_upload_done(0.0, Upload(first, error="no holder"))
    second = take_snapshot(machine, 2)
    assert report_fraction(machine, 0.9) == 0.0
    machine.upload_fraction = 0.9
    actions = finish_seal(machine, second)
    assert any(isinstance(action, StartUpload) for action in actions)
    assert get_reported_fraction(actions) == 0.0
    assert report_fraction(machine, 0.1) == 0.1


@pytest.mark.parametrize("is_awaited", [False, True])
def test_fraction_counts_the_objects_that_have_not_begun(tmp_path, is_awaited):
    """The part is a fifth of the upload, and the output follows it."""
    part, output = (memoryview(random.Random(0).randbytes(n << 20)) for n in (1, 4))
    view, fractions = BlockView(part), []

    class RecordingUploader(Uploader):
        def upload_object(self, *args):
            fractions.append(transfer.get_sent_fraction())
            stored = super().upload_object(*args)
            fractions.append(transfer.get_sent_fraction())
            return stored

    uploader = RecordingUploader(CREDENTIALS, JobConfig(failure_timeout=TIMEOUT_SECONDS))
    snapshot = Snapshot(GENERATION, 1, 1, len(part), 0, 0, len(output), False, False, {})
    seal = Seal(compute_digest(view), compute_digest(BlockView(output)))
    transfer = Transfer(JOB_ID, is_awaited=is_awaited)
    with closing(FragmentCluster(tmp_path, 3)) as storage:
        action = StartUpload(snapshot, seal, 0, 0, Placement(tuple(storage.holders), 1), None)
        task = PartUpload(action, part, view.compute_block_digests(), uploader, transfer, {})
        task.prepare_part(output)
    assert fractions[0] == 0 < fractions[1] == fractions[2] < 0.5 and fractions[3] == 1
