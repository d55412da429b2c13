"""Records and checks one seed: python -m tests.audit.run_seed DIRECTORY [SEED].

SEED may also be the path of a scenario's JSON file. Without SEED, it checks the record in
DIRECTORY again. The result goes to result.json there.
"""

import json
import signal
import sys
from collections import Counter
from pathlib import Path

import msgspec

from tests.audit.checker import find_violations
from tests.audit.coverage import count_paths
from tests.audit.history import read_history, select_events
from tests.audit.model import compute_model
from tests.audit.recording import create_random_scenario, record_scenario
from tests.audit.scenario import LARGE_STATE_BYTES, Scenario
from tests.audit.timeline import select_replies


def read_scenario(path):
    return msgspec.json.decode(Path(path).read_bytes(), type=Scenario)


def check_record(directory):
    scenario = read_scenario(directory / "scenario.json")
    history, model = read_history(directory), compute_model(scenario.workload, directory)
    faults = select_events(history, "fault")
    workload = scenario.workload
    features = {
        workload.framework: True,
        "run" if scenario.is_local else "node": True,
        "s3": workload.uses_s3,
        "large state": max(workload.state_bytes) >= LARGE_STATE_BYTES[0],
        "slow rank": workload.slow_rank is not None,
        "tls": scenario.uses_tls,
        "fixed upload rate": "--upload-mb-per-second" in scenario.options,
        "delta": any(e["reply"]["is_delta"] for e in select_replies(history, "state")),
    }
    return {
        "features": {name: 1 for name, is_used in features.items() if is_used},
        "violations": find_violations(scenario, history, model),
        "faults": Counter(event["name"] for event in faults if event["target"] is not None),
        "paths": count_paths(scenario, history),
        "events": Counter(event["kind"] for event in history if not event.get("error")),
    }


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the launchers are ended.
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell's `&` has it ignored.
    directory = Path(sys.argv[1]).resolve()
    if len(sys.argv) > 2:
        seed = sys.argv[2]
        scenario = create_random_scenario(int(seed)) if seed.isdigit() else read_scenario(seed)
        record_scenario(scenario, directory)
    (directory / "result.json").write_text(json.dumps(check_record(directory), indent=1))


if __name__ == "__main__":
    main()
