"""Records and checks one seed: python -m tests.audit.run_seed DIRECTORY [SEED].

SEED may also be the path of a scenario's JSON file. Without SEED, it checks the record in
DIRECTORY again. The result goes to result.json there.
"""

import json
import signal
import sys
from collections import Counter
from pathlib import Path

from tests.audit.checker import find_violations
from tests.audit.coverage import count_paths, list_features
from tests.audit.history import read_history, select_events
from tests.audit.model import compute_model
from tests.audit.recording import create_random_scenario, record_scenario
from tests.audit.scenario import read_scenario


def check_history(directory, history):
    scenario = read_scenario(directory / "scenario.json")
    model, faults = compute_model(scenario.workload, directory), select_events(history, "fault")
    return {
        "features": Counter(list_features(scenario, history)),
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
    result = check_history(directory, read_history(directory))
    (directory / "result.json").write_text(json.dumps(result, indent=1))


if __name__ == "__main__":
    main()
