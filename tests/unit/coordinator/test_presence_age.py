"""Only a holder's own time extends the life of a presence check."""

from types import SimpleNamespace

from stepmark.coordinator.checkpoint.confirmation import HolderConfirmation
from stepmark.coordinator.registry import Registry
from stepmark.protocol.config import JobConfig
from stepmark.quorum.messages import FragmentsConfirmed, NodeInfo, StorageReport
from stepmark.quorum.record import NO_VERSION, ControlRecord, ObjectKey, StoredObject

RECORD = ControlRecord(1, NO_VERSION)
CONFIG = JobConfig(failure_timeout=1.0)


class SingleHolder:
    def __init__(self):
        self.requests, self.now, registry = [], 0.0, Registry(CONFIG.failure_timeout)
        info = NodeInfo(1, 1, "storage", "host", "host", ("host", 1))
        registry.add_report(0.0, StorageReport(info, 1, 1, 0, True, 1, 1, NO_VERSION, 0, False))
        context = SimpleNamespace(
            config=CONFIG, registry=registry, send=lambda _, request: self.requests.append(request)
        )
        stored = StoredObject(ObjectKey(1, 1, 0, "part"), 1, b"", 1, (1,))
        self.confirmation = HolderConfirmation(context, 1, 1, [stored])
        assert not self.advance_clock(0.0)

    def advance_clock(self, seconds):
        self.now += seconds
        return self.confirmation.confirm_objects(self.now, RECORD)

    def answer_request(self, check_seconds=0.0):
        number = self.requests[-1].round_number
        reply = FragmentsConfirmed(1, 1, 1, 1, (), 1, number, check_seconds=check_seconds)
        self.confirmation.handle_reply(reply)


def test_no_series_of_leader_pauses_lets_an_old_answer_commit():
    holder = SingleHolder()
    for seconds in (1.1, 2.0, 3.5, 1.1):
        while not holder.requests[-1].presence_only:
            holder.answer_request()
            assert not holder.advance_clock(0.0)
        holder.answer_request()
        assert not holder.advance_clock(seconds)


def test_holder_whose_presence_check_takes_over_a_timeout_allows_the_commit():
    holder = SingleHolder()
    holder.answer_request()
    assert not any(holder.advance_clock(seconds) for seconds in (0.0, 0.9, 0.9))
    holder.answer_request(check_seconds=2.7)
    assert holder.advance_clock(0.9)
