"""Checks of the failure counts and the lost time that `status` reports."""

from collections import Counter

from tests.audit.history import GENERATION_STRIDE
from tests.audit.registry import register_check
from tests.audit.timeline import list_rewinds, overlaps_rewind, select_logged, select_replies

ROUNDING_SECONDS = 0.001


def count_failures(failures):
    """The key None has the total, and the other keys are machines."""
    return Counter(key for failure in failures for key in (None, *failure["machines"]))


def list_stored_failures(history):
    """Return (failure, commit) if one coordinator led from the failure to a later commit."""
    leaders = {e["generation"]: e["coordinator"] for e in select_logged(history, "generation")}
    commits, pairs = select_logged(history, "commit"), []
    for failure in select_logged(history, "failure"):
        first = failure["generation"] + (failure["cause"] != "coordinator")
        if commit := next((c for c in commits if c["generation"] >= first), None):
            generations = range(failure["generation"], commit["generation"] + 1)
            if {leaders[g] for g in generations if g in leaders} == {failure["coordinator"]}:
                pairs.append((failure, commit))
    return pairs


@register_check
def check_failures_counted(scenario, history, model):
    """Each failure that a commit has followed is counted, and no failure is counted twice."""
    failures, stored_failures = select_logged(history, "failure"), list_stored_failures(history)
    imports = [rewind for rewind in list_rewinds(history) if rewind["is_new_job"]]
    for event in select_replies(history, "status"):
        reply = event["reply"]
        if not (scenario.is_local or reply["is_leader"]) or overlaps_rewind(event, imports):
            continue
        offset = GENERATION_STRIDE * sum(rewind["time"] < event["start"] for rewind in imports)
        minimum = count_failures(
            failure
            for failure, commit in stored_failures
            if commit["time"] < event["start"]
            and offset < commit["generation"] <= offset + reply["generation"]
        )
        maximum = count_failures(failure for failure in failures if failure["time"] < event["time"])
        for loss in select_logged(history, "lost_with_leader"):
            maximum.update(loss["machines"] if loss["time"] < event["time"] else ())
        counts = Counter({None: reply["failure_count"], **reply["failures_by_machine"]})
        if not minimum <= counts <= maximum:
            yield f"expected failure counts from {minimum} to {maximum}: {event}"


@register_check
def check_lost_time_bounded(scenario, history, model):
    """No second is negative or lost twice."""
    for event in select_replies(history, "status"):
        if lost := event["reply"]["lost_time"]:
            amounts = [*lost["by_cause"].values(), *lost["by_machine"].values()]
            amounts.append(lost["active_seconds"] - lost["seconds"])
            if min(amounts) < -ROUNDING_SECONDS:
                yield f"the lost time is inconsistent: {event}"
