"""A job whose ranks, once woken from a pause, try everything that fencing must reject."""

import msgspec
from jobs import CONTROL, append_line, create_counting_loader, pass_gate

from stepmark.parts.messages import (
    Accepted,
    FragmentHeader,
    ReadFragment,
    Refusal,
    WriteFragment,
)
from stepmark.protocol.agent import Failure
from stepmark.quorum.record import FragmentId, ObjectKey
from stepmark.reader.job import Job
from stepmark.reader.run_directory import read_launch_info
from stepmark.transport.sockets import connect, receive_message, send_message
from stepmark.worker.worker import get_session

RUN_DIRECTORY = CONTROL.with_suffix("")


def train(worker):
    state = {"total": 0}
    batches = worker.steps(state, create_counting_loader(worker, 12))
    for batch in batches:
        pass_gate(worker, f"step-{batch.step}")
        if (CONTROL / f"stale-{worker.rank}-{worker.generation}").exists():
            attempt_stale_operations(worker)
        state["total"] += worker.all_reduce(batch.step)
        worker.emit(b"%d\n" % state["total"])


def attempt_stale_operations(worker):
    job = Job.open_directory(RUN_DIRECTORY)
    record = job.get_view().record
    credentials = read_launch_info(RUN_DIRECTORY).load_credentials()
    committed, _ = record.checkpoints[-1].parts[worker.rank].base.list_fragments()[0]
    new = FragmentId(ObjectKey(worker.generation, 1000, worker.rank, "part"), 1, 0)
    requests = {
        "write": WriteFragment(record.job_id, new, 1),
        "read": ReadFragment(record.job_id, worker.generation, committed),
    }
    decoder = msgspec.msgpack.Decoder(Accepted | FragmentHeader | Refusal)
    for address in [node.address for node in job.get_status().nodes if node.role == "storage"]:
        for name, request in requests.items():
            with connect(address, credentials, 30) as connection:
                send_message(connection, request)
                reason = getattr(receive_message(connection, decoder), "reason", "accepted")
            append_line("attempts", worker.rank, name, reason)
    worker.emit(b"stale\n")  # The agent is still paused, so only the commit can reject this.
    append_line("attempts", worker.rank, "early emit", "buffered")
    link = get_session(worker).link
    send = link.send

    def record_failure(message):
        if isinstance(message, Failure):
            append_line("attempts", worker.rank, message.cause, "failed")
        send(message)

    link.send = record_failure
    worker.all_reduce(1000)  # It blocks until the agent wakes and kills the process.
    append_line("attempts", worker.rank, "exchange", "accepted")
