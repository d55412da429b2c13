"""Audits a job on many machines, whose faults the caller injects. The clocks must agree.

python -m tests.audit.remote node DIRECTORY WORKERS STEPS OPTION ...    on each machine
python -m tests.audit.remote client DIRECTORY WORKERS STEPS JOIN TOKEN_FILE ARCHIVE_URL
python -m tests.audit.remote check CLIENT_DIRECTORY NODE_DIRECTORY ...

The options are those of `stepmark node`, with --archive. DIRECTORY holds the record, and must
survive the faults. The client polls until the job has finished, and then reads the results.
The job outlasts the faults: its last step waits until each DIRECTORY/step_limit contains STEPS.
"""

import json
import os
import sys
import time
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from stepmark.reader.job import Job
from stepmark.transport.handshake import Credentials
from tests.audit.clients import COMMAND, Clients
from tests.audit.history import UNIX_TIME_VARIABLE, EventLog, read_history
from tests.audit.job import create_job_directory
from tests.audit.probes import create_probe_environment
from tests.audit.scenario import Scenario, create_workload

SEED = 1
ARCHIVE_SECONDS = 15
OPTIONS = (
    *("--checkpoint-seconds", "20", "--snapshot-seconds", "4"),
    *("--trial-restore-seconds", "20", "--create", "--keep-serving"),
    *("--milestone-steps", "25", "--archive-seconds", str(ARCHIVE_SECONDS)),
)
STATE_SIZE_FACTOR = 6
GATED_BYTES_PER_SECOND = 4e6
CLOCK_SKEW_SECONDS = 0.1
SKEW_COUNTS = {
    "accepted": 1,
    "catalog": 2,
    "enter": 2,
    "apply": 2,
    "hold": 2,
    "archive_record": 1,
    "failure": 1,
    "read_back": 2,
    "present": 2,
}
"""By kind, how many times CLOCK_SKEW_SECONDS an event moves back, ahead of its effects."""


def create_remote_scenario(directory, worker_count, step_count):
    """A launcher that restarts keeps the record of its earlier runs."""
    workload = create_workload(SEED, int(worker_count), steps_per_epoch=int(step_count) // 2)
    workload = replace(
        workload,
        state_bytes=tuple(STATE_SIZE_FACTOR * size for size in workload.state_bytes),
        replica_bytes=8_000_000,
        step_seconds=0.6,
        slow_rank=1,
        file_format="jsonl.zst",
        composition="packed",
    )
    scenario = Scenario(
        SEED,
        workload,
        is_local=False,
        options=OPTIONS,
        episodes=(),
        gated_bytes_per_second=GATED_BYTES_PER_SECOND,
        archive_seconds=ARCHIVE_SECONDS,
    )
    if not (directory / "scenario.json").exists():
        create_job_directory(scenario, directory, step_limit=workload.step_count - 1)
    return scenario


def run_node(directory, worker_count, step_count, *options):
    create_remote_scenario(directory, worker_count, step_count)
    command = [*COMMAND, "node", "tests.audit.job:train", "--workers", worker_count]
    command += [*OPTIONS, *options]
    os.execve(command[0], command, os.environ | create_probe_environment(directory))


class RemoteDeployment:
    def __init__(self, join, token_path, archive_url):
        self.archive_url = archive_url
        self._join = join
        self._token_path = token_path

    def get_client_options(self):
        return ["--join", self._join, "--token-file", self._token_path]

    def open_job(self):
        pairs = (address.split(":") for address in self._join.split(","))
        credentials = Credentials(Path(self._token_path).read_text().strip(), "default")
        return closing(Job([(host, int(port)) for host, port in pairs], credentials, None))


def run_client(directory, worker_count, step_count, join, token_path, archive_url):
    create_remote_scenario(directory, worker_count, step_count)
    log = EventLog(directory / "recorder.jsonl")
    clients = Clients(RemoteDeployment(join, token_path, archive_url), log, int(worker_count))
    start_time = log.append("fault_start", name="external")["time"]
    with clients.poll_in_background(SEED):
        while not (clients.last_status and clients.last_status.state in ("finished", "failed")):
            time.sleep(0.5)
    log.append("fault", name="external", target="unknown", start=start_time)
    clients.read_final_results()
    log.append("end")


def check_records(*directories):
    from tests.audit.run_seed import check_history  # The machines need none of its imports.

    history = [event for directory in directories for event in read_history(Path(directory))]
    for event in history:
        event["time"] -= CLOCK_SKEW_SECONDS * SKEW_COUNTS.get(event.get("event", event["kind"]), 0)
        if event["kind"] == "archive_read" and event["error"]:
            event["start"] -= 2 * CLOCK_SKEW_SECONDS
    result = check_history(directories[0], sorted(history, key=lambda event: event["time"]))
    print(json.dumps(result, indent=1))
    return 1 if result["violations"] else 0


if __name__ == "__main__":
    functions = {"node": run_node, "client": run_client, "check": check_records}
    if len(sys.argv) < 3 or sys.argv[1] not in functions:
        sys.exit(__doc__)
    os.environ[UNIX_TIME_VARIABLE] = "1"
    sys.exit(functions[sys.argv[1]](Path(sys.argv[2]).resolve(), *sys.argv[3:]))
