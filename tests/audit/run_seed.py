"""Records and checks one seed: python -m tests.audit.run_seed DIRECTORY [SEED].

Without SEED, it checks the record in DIRECTORY again. The result goes to result.json there.
"""

import json
import signal
import sys
from collections import Counter
from pathlib import Path

import msgspec

from tests.audit.checker import find_violations
from tests.audit.history import read_history, select_events
from tests.audit.model import compute_model
from tests.audit.recorder import create_random_scenario, record_scenario
from tests.audit.scenario import Scenario
from tests.audit.timeline import select_replies


def check_record(directory):
    scenario = msgspec.json.decode((directory / "scenario.json").read_bytes(), type=Scenario)
    history, model = read_history(directory), compute_model(scenario.workload, directory)
    faults = select_events(history, "fault")
    workload = scenario.workload
    features = {
        workload.framework: True,
        "run" if scenario.is_local else "node": True,
        "s3": workload.uses_s3,
        "tls": scenario.uses_tls,
        "fixed upload rate": "--upload-mb-per-second" in scenario.options,
        "delta": any(e["reply"]["is_delta"] for e in select_replies(history, "state")),
    }
    return {
        "features": {name: 1 for name, is_used in features.items() if is_used},
        "violations": find_violations(scenario, history, model),
        "faults": Counter(event["name"] for event in faults if event["target"] is not None),
        "events": Counter(event["kind"] for event in history if not event.get("error")),
    }


def main():
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the launchers are ended.
    directory = Path(sys.argv[1]).resolve()
    if len(sys.argv) > 2:
        record_scenario(create_random_scenario(int(sys.argv[2])), directory)
    (directory / "result.json").write_text(json.dumps(check_record(directory), indent=1))


if __name__ == "__main__":
    main()
