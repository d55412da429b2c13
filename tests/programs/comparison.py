"""Compares a program's two runs, and classifies the outcome."""

import json
import pickle
import re
from collections import deque
from dataclasses import dataclass
from itertools import zip_longest

import numpy as np

import stepmark
from stepmark.protocol.lost_variables import REFUSAL_REASON
from tests.programs.runs import InterruptedRun, JobEnded, RelaunchedRun, UninterruptedRun

STACK_FRAME = re.compile(r'^  File ".*\n(    .*\n)*', re.MULTILINE)


@dataclass(frozen=True)
class Outcome:
    kind: str
    """`identical`, `named`, `refused`, `wrongly refused`, `silently different`, or else `failed`.

    A program is named if a resume is refused with exactly its `changed_names`.
    Another refusal is wrong if its message contains none of the program's `refusal_names`.
    """
    detail: str

    @property
    def is_accepted(self):
        return self.kind in ("identical", "named", "refused", "outside the contract")


def iterate_leaves(value, path):
    """Yield each key path with its bytes. This uses none of the digests that are under test."""
    if isinstance(value, dict | list | tuple | deque | set | frozenset):
        yield path, type(value).__name__.encode()
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from iterate_leaves(item, f"{path}[{key!r}]")
    elif hasattr(value, "to_dense"):  # The pickle of a tensor contains a memory address.
        yield path, pickle.dumps((str(value.dtype), tuple(value.shape), value.to_dense().tolist()))
    elif hasattr(value, "to_csv"):  # The pickle of a pandas table contains cached properties.
        yield path, repr((value.dtypes, value.axes, value.to_csv(na_rep="<NA>"))).encode()
        # CSV omits the cells' types, the order of categories and the middle of an array in a cell.
        columns = [value] if value.ndim == 1 else [column for _, column in value.items()]
        cells = [(repr(column.dtype), column.tolist()) for column in columns]
        yield from iterate_leaves({"attrs": value.attrs, "columns": cells}, path)
    elif type(value).__module__ in ("torch._C", "sklearn.tree._tree"):
        # A Generator contains a tensor, and a Tree a structured array.
        yield from iterate_leaves(value.__reduce__(), path)
    elif isinstance(value, np.ndarray) and value.dtype.names:  # Its padding is uninitialized.
        yield path, repr((value.dtype, value.flags.f_contiguous)).encode()
        yield from iterate_leaves({name: value[name] for name in value.dtype.names}, path)
    else:
        yield path, pickle.dumps(value)


def read_results(run):
    """Return the name and the bytes of everything that must be identical."""
    lines = run.read_output().splitlines(keepends=True)
    assert lines, "the program emitted no output"
    results = [(f"output line {index}", line) for index, line in enumerate(lines)]
    for rank in range(run.program.workers):
        results += iterate_leaves(stepmark.load_state(run.run_dir, rank), f"rank {rank} state")
    return results + [(p.name, p.read_bytes()) for p in sorted(run.directory.glob("result*"))]


def list_exceptions(run):
    return [e["message"] for e in run.read_events("failure") if e["cause"] == "exception"]


def parse_variable_names(message):
    if REFUSAL_REASON in message:
        # The status may begin with the failure that preceded the refused launch.
        return json.loads(re.findall(r"\.{3}, process_local=(\[.*\])", message)[-1])
    return re.findall(r"Error: .*'(\w+)'.*\n.* only an earlier step binds", message)


def classify_exit(run):
    """A program's own exception is no refusal. Names in paths and stack frames do not count."""
    message = run.get_status().message if run.read_events("outcome") else run.read_log()
    text = STACK_FRAME.sub("", message)
    text = text.replace(str(run.program.path), "").replace(str(run.directory), "")
    is_named = any(
        re.search(rf"(?<!\w){re.escape(n)}(?!\w)", text) for n in run.program.refusal_names
    )
    detail = f"the {run.directory.name} run exited with {run.process.returncode}: {message}"
    if run.process.returncode == 1 and (names := parse_variable_names(message)):
        is_expected = set(names) == set(run.program.changed_names)
        return Outcome("named" if is_expected else "wrongly refused", json.dumps(names))
    if run.process.returncode != 1 or list_exceptions(run):
        return Outcome("failed", detail)
    return Outcome("refused" if is_named else "wrongly refused", detail)


def complete_run(run):
    """Return an Outcome only if the job ends before its last step."""
    try:
        run.run_to_end()
    except JobEnded:
        return classify_exit(run)
    finally:
        run.kill()
    return None


def find_refusal(program, directory):
    run = RelaunchedRun(program, directory / "relaunched")
    return complete_run(run) or Outcome("failed", "no resume was refused")


def compare_runs(program, directory):
    interrupted = InterruptedRun(program, directory / "interrupted")
    results = []
    for run in (UninterruptedRun(program, directory / "uninterrupted"), interrupted):
        if outcome := complete_run(run):
            return outcome
        if exceptions := list_exceptions(run):
            return Outcome("failed", f"the {run.directory.name} run raised {exceptions[0]}")
        results.append(read_results(run))
    resumes = f"resumed from steps {interrupted.resume_steps}"
    for expected, actual in zip_longest(*results):
        if expected != actual:
            detail = f"{resumes}; expected {expected!r:.150}, got {actual!r:.150}"
            return Outcome("silently different", detail)
    return Outcome("identical", resumes)


def check_program(program, directory):
    """A program with `changed_names`, a `limit` or a patch must be identical once corrected."""
    if program.changed_names:
        outcome = find_refusal(program, directory)
    else:
        outcome = compare_runs(program, directory)
    if program.limit:
        is_unseen = outcome.kind == "silently different" or "replay check failed" in outcome.detail
        outcome = Outcome("outside the contract" if is_unseen else "failed", outcome.detail)
    has_correction = outcome.kind == "refused" and program.patch_path.exists()
    if outcome.kind not in ("named", "outside the contract") and not has_correction:
        return outcome
    corrected = compare_runs(
        program.create_corrected_copy(directory / "source"), directory / "corrected"
    )
    if corrected.kind != "identical":
        return Outcome("failed", f"the corrected program is {corrected.kind}: {corrected.detail}")
    return outcome
