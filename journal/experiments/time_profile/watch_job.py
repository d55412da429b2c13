"""Calls `status` and `output` throughout a run, as an operator would, and logs each answer.

Usage: python watch_job.py RESULTS_DIRECTORY [CHECKPOINT_UNIX_TIME...] -- --join HOSTS --token-file FILE

It requests a checkpoint at each given time, and ends after it has read the finished job's output.
report_faults.py compares each output with the model's.
"""

import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import xxhash

STATUS_SECONDS, OUTPUT_SECONDS, TIMEOUT_SECONDS = 3, 45, 120
STATUS_FIELDS = ("state", "message", "generation", "step", "committed_step", "redundancy", "newest_redundancy", "signalled_count")
separator = sys.argv.index("--")
results, access = Path(sys.argv[1]), sys.argv[separator + 1 :]


def call_stepmark(name, *flags):
    start_time = time.time()
    command = ["timeout", str(TIMEOUT_SECONDS), sys.executable, "-m", "stepmark", name, *flags, *access]
    process = subprocess.run(command, capture_output=True)
    entry = {"name": name, "start": start_time, "end": time.time(), "exit_code": process.returncode}
    if process.returncode:
        entry["error"] = process.stderr.decode()[-400:]
    elif name == "status":
        status = json.loads(process.stdout)
        entry |= {field: status.get(field) for field in STATUS_FIELDS}
        (results / "status.json").write_bytes(process.stdout)
    elif name == "output":
        entry |= {"line_count": process.stdout.count(b"\n"), "digest": xxhash.xxh3_64_hexdigest(process.stdout)}
    with (results / "calls.jsonl").open("a") as file:
        print(json.dumps(entry), file=file)
    return entry, process.stdout


def poll_output():
    while True:
        time.sleep(OUTPUT_SECONDS)
        call_stepmark("output")


def main():
    results.mkdir(parents=True, exist_ok=True)
    threading.Thread(target=poll_output, daemon=True).start()
    for text in sys.argv[2:separator]:
        threading.Timer(float(text) - time.time(), call_stepmark, ["checkpoint"]).start()
    while call_stepmark("status", "--json")[0].get("state") not in ("finished", "failed"):
        time.sleep(STATUS_SECONDS)
    (results / "output").write_bytes(call_stepmark("output")[1])
    os._exit(0)


if __name__ == "__main__":
    main()
