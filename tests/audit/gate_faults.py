"""Faults that strike while a gated upload waits for a gate."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

from tests.audit.damage import choose_nodes, flip_bit
from tests.audit.faults import FAULTS, register_fault
from tests.audit.timed_faults import wait_for_probe

UPLOAD_TIMEOUT_SECONDS = 20


@contextmanager
def request_checkpoints_until(run, probe_name):
    """Yield, while the last request may still be pending, whether the probe has reported."""
    run.wait_until_running()
    with ThreadPoolExecutor() as executor:
        probe = executor.submit(wait_for_probe, run, probe_name, UPLOAD_TIMEOUT_SECONDS)

        def request_checkpoints():
            while not probe.done() and FAULTS["checkpoint"](run, None):
                pass

        requests = executor.submit(request_checkpoints)
        yield probe.result()
        requests.result()


@register_fault({}, 0)
def interrupt_gated_upload(run, rng):
    role = rng.choice(["worker", "agent", "storage", "storage", "leader"])
    name = f"{rng.choice(['kill', 'pause'])}_{role}"
    run.wait_until_restart_is_tolerated()
    with request_checkpoints_until(run, "credit withheld") as is_gated:
        return [name, FAULTS[name](run, rng)] if is_gated else None


@register_fault({}, 0)
def corrupt_gated_source(run, rng):
    """A probe flips a bit between two rounds. The next commit must be readable all the same."""
    path = run.directory / "corrupt-source"
    run.wait_until_running()
    path.touch()
    with request_checkpoints_until(run, "source of a gated upload corrupted") as is_corrupted:
        path.unlink(missing_ok=True)
    for rank in range(run.scenario.workload.world_size):
        run.clients.read_state(rank)
    return is_corrupted or None


@register_fault({}, 0)
def corrupt_incoming_files(run, rng):
    """The holder has digested these bytes already, so only the read-back can find the change."""
    indexes = choose_nodes(rng)
    with request_checkpoints_until(run, "credit withheld") as is_gated:
        for directory in map(run.deployment.get_storage_directory, indexes):
            for path in directory.glob("incoming/*"):
                with suppress(FileNotFoundError):
                    flip_bit(path, 0)
    return indexes if is_gated else None
