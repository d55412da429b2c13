"""Faults whose outcome depends on the launch: changed arguments, lost variables, bad machines."""

import signal
import time

from tests.audit.deployment import list_children, send_signal
from tests.audit.faults import FAULTS, LIFECYCLE_WEIGHTS, register_fault
from tests.audit.guards import launch_refused_job
from tests.audit.history import parse_events, select_events
from tests.audit.startup_faults import list_entries

MINIMUM_REMAINING_STEPS = 20


def prepare_fault(run):
    """Return whether enough steps remain for several commits and recoveries."""
    run.wait_until_restart_is_tolerated()
    run.wait_for_other_faults()
    return run.read_step() + MINIMUM_REMAINING_STEPS < run.scenario.workload.step_count


def wait_for_new_generation(run, start_time):
    """Wait for a step of a generation whose first rank entered the function after start_time."""

    def has_step():
        events = parse_events((run.directory / "workers.jsonl").read_text())
        generation = max(event["generation"] for event in events if event["time"] < start_time)
        return any(event["generation"] > generation for event in select_events(events, "apply"))

    run.wait_until(has_step, "a step of a new generation", 0.2)
    run.wait_until_running()


def kill_workers(run):
    for agent in run.deployment.find_nodes("agent").values():
        send_signal(list_children(agent)[:1], signal.SIGKILL)


def force_recovery(run):
    start_time = time.monotonic()
    kill_workers(run)
    wait_for_new_generation(run, start_time)


def commit_checkpoint(run):
    run.wait_until(lambda: FAULTS["checkpoint"](run, None), "a requested checkpoint", 0.2)


@register_fault(LIFECYCLE_WEIGHTS, 3)
def change_arguments_twice(run, rng):
    """--allow-change accepts the first change. After a commit, it must not accept the second."""
    deployment = run.deployment
    if deployment.is_local or deployment.keeps_serving or not prepare_fault(run):
        return None
    arguments, majority = [*deployment.job_arguments, "accepted"], deployment.machines[2:]
    with run.restart_launchers(deployment.machines):
        deployment.kill(deployment.machines)
        deployment.job_arguments = ["--allow-change", "args", *arguments]
        start_time = time.monotonic()
        deployment.start(deployment.machines)
        wait_for_new_generation(run, start_time)
        run.wait_for_other_faults()
        commit_checkpoint(run)
        deployment.kill(majority)
        run.wait_until(
            lambda: run.clients.last_status.state != "running", "the end of the generation"
        )
        launch_refused_job(run, "an expired --allow-change", ["refused"], majority)
        deployment.job_arguments = arguments
    return list(majority)


def has_failed_for_the_variable(run):
    status = run.clients.last_status
    return status.state == "failed" and "local_step_count" in status.message


@register_fault(LIFECYCLE_WEIGHTS, 3)
def lose_variable(run, rng):
    """A recovery that lacks an undeclared variable is refused, and so is a new launch."""
    deployment, path = run.deployment, run.directory / "undeclared"
    if "--no-trial-restore" not in run.scenario.options or not prepare_fault(run):
        return None
    with run.restart_launchers(deployment.machines):
        path.touch()
        force_recovery(run)
        # A scheduled commit may precede the request, and the first one ends the job.
        run.wait_until(
            lambda: FAULTS["checkpoint"](run, None) or has_failed_for_the_variable(run),
            "a checkpoint without the variable",
            0.2,
        )
        events = parse_events((run.directory / "workers.jsonl").read_text())
        generation = max(event["generation"] for event in events)
        kill_workers(run)
        run.collect_exits(deployment.machines, 1)
        if not deployment.keeps_serving:
            launch_refused_job(run, "a lost variable")
        run.log.append("variable_lost", generation=generation)
        path.unlink()
    return "local_step_count"


@register_fault(LIFECYCLE_WEIGHTS, 4)
def break_machine(run, rng):
    """Every step fails on one machine. The job must go on without it."""
    if run.deployment.is_local or not prepare_fault(run):
        return None
    entry = rng.choice(list_entries(run)[-run.scenario.workload.world_size :])
    name, mode = f"bad-{entry['agent']}", rng.choice(["crash", "crash", "input", "exception"])
    run.write_control_file(name, mode)
    step = run.read_step() + 3
    run.wait_until(lambda: run.read_step() >= step, "steps without the bad machine")
    (run.directory / name).unlink()
    return [entry["rank"], mode]
