"""Faults that aim at the archive which the job writes by itself."""

import signal
import time
from contextlib import suppress

import psutil

from tests.audit.deployment import send_signal
from tests.audit.faults import LIFECYCLE_WEIGHTS, find_targets, register_fault
from tests.audit.history import GENERATION_STRIDE, read_history, select_events
from tests.audit.operations import restart_from_archive
from tests.audit.timed_faults import wait_for_probe

WRITER_OPERATIONS = ("base", "object", "record", "listing", "pruning")
COPY_TIMEOUT_SECONDS = 12


@register_fault({}, 0)
def interrupt_archive_writer(run, rng, operations=WRITER_OPERATIONS, kill_probability=0.3):
    """The writer, and perhaps its leader, is killed or is paused until a later copy has ended."""
    operation = rng.choice(operations)
    request_path = run.directory / f"block-writer-{operation}"
    request_path.touch()
    deadline = time.monotonic() + COPY_TIMEOUT_SECONDS
    run.wait_until(lambda: not request_path.exists() or time.monotonic() > deadline, "a copy")
    request_path.unlink(missing_ok=True)
    if not (claimed_path := next(run.directory.glob(f"blocked-writer-{operation}-*"), None)):
        return None
    processes = list(find_targets(run, "leader").values()) if rng.random() < 0.5 else []
    with suppress(psutil.NoSuchProcess):
        processes.append(psutil.Process(int(claimed_path.name.rpartition("-")[2])))
    is_killed = rng.random() < kill_probability
    send_signal(processes, signal.SIGKILL if is_killed else signal.SIGSTOP)
    claimed_path.unlink()
    is_superseded = not is_killed and wait_for_probe(run, "archive", COPY_TIMEOUT_SECONDS)
    send_signal(processes, signal.SIGCONT)
    outcome = "killed" if is_killed else "resumed after a later copy" if is_superseded else "paused"
    run.log.append("path", name=f"archive writer {outcome}")
    return [operation, outcome]


@register_fault({}, 0)
def pause_writer_after_record(run, rng):
    return interrupt_archive_writer(run, rng, ["listing"], kill_probability=0)


@register_fault({}, 0)
def interrupt_archive_store(run, rng):
    """An outage of an S3 server affects the dataset and the archive's readers too."""
    seconds, path = rng.uniform(2, 8), run.directory / f"archive-outage-{rng.getrandbits(32)}"
    path.touch()
    if run.s3_proxy:
        run.s3_proxy.faults.extend(rng.choices([500, 503, "disconnect"], k=100_000))
    time.sleep(seconds)
    if run.s3_proxy:
        run.s3_proxy.faults.clear()
    path.unlink()
    return f"{seconds:.2f} s"


@register_fault(LIFECYCLE_WEIGHTS, 0)
def resume_from_scheduled_archive(run, rng):
    """Lose the cluster, perhaps in a copy. Continue its archive, or a new one from a milestone."""
    deployment = run.deployment
    run.wait_for_other_faults()
    if run.clients.read_archive(0)["error"]:
        return None

    def choose_source():
        url, reply = deployment.archive_url, run.clients.read_archive(0)["reply"]
        offset = int((run.directory / "generation_offset").read_text()) + GENERATION_STRIDE
        generation = max(reply["generations"], default=0)
        run.log.append("archive_source", archived_generation=generation, next_offset=offset)
        if reply["milestones"] and rng.random() < 0.3:
            step = rng.choice(reply["milestones"])
            return step, ["--from-archive", url, "--from-step", str(step)], False
        if is_discarded(step := reply["step"], generation):
            return step, ["--from-archive", url, "--from-step", str(step)], False
        return step, ["--from-archive", url], True

    def is_discarded(step, generation):
        """Whether a recorded rollback has discarded step, so its import needs --from-step."""
        history = read_history(run.directory)
        restores = select_events(history, "restore")
        start_time = max((e["time"] for e in restores if e["generation"] <= generation), default=0)
        rewinds = (e for e in select_events(history, "rewind") if not e["is_new_job"])
        return any(e["time"] > start_time and e["step"] < step for e in rewinds)

    return restart_from_archive(run, rng, choose_source)
