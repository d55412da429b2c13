"""Commands that copy a checkpoint, and those that take the job back to an earlier one."""

import json
import os
import re
import shutil
import signal
import time

import safetensors
import xxhash

from tests.audit.computation import compute_array_digest
from tests.audit.deployment import send_signal
from tests.audit.faults import (
    COMMAND_TIMEOUT,
    FAULT_WEIGHTS,
    FAULTS,
    LIFECYCLE_WEIGHTS,
    register_fault,
    request_stop,
)
from tests.audit.history import GENERATION_STRIDE

KILLS = ("kill_worker", "kill_agent", "kill_storage", "kill_coordinator")


def describe_exported_rank(directory, entry):
    files = [file for file in (entry["state"], entry["output"]) if file]
    contents = [(directory / file["name"]).read_bytes() for file in files]
    output = b"".join(contents[1:])
    with safetensors.safe_open(directory / files[0]["name"], "numpy") as file:
        arrays = {name: file.get_tensor(name) for name in list(file.keys())}
        step = json.loads(file.metadata()["step"])
    del arrays["variables[3]"]  # The model lacks it; check_variables_restored compares it.
    return {
        "step": step,
        "generations": arrays.pop("generations")[:step].tolist(),
        "array_digest": compute_array_digest(arrays.values()),
        "output_digest": xxhash.xxh3_64_hexdigest(output),
        "has_valid_checksums": [(file["size"], file["xxh3_64"]) for file in files]
        == [(len(data), xxhash.xxh3_64_hexdigest(data)) for data in contents],
    }


@register_fault(FAULT_WEIGHTS, 4, "export")
def export_checkpoint(run, rng):
    """The files are logged whenever a manifest exists, even if the command failed."""
    directory = run.directory / f"export-{rng.getrandbits(32)}"
    event = run.clients.run_command("export", str(directory))
    if (directory / "manifest.json").exists():
        manifest = json.loads((directory / "manifest.json").read_text())
        ranks = [describe_exported_rank(directory, entry) for entry in manifest["ranks"]]
        reply = {"step": manifest["step"], "ranks": ranks}
        run.log.append("exported", start=event["start"], error=None, reply=reply)
    shutil.rmtree(directory, ignore_errors=True)
    return event["reply"] if event["error"] is None else None


@register_fault(FAULT_WEIGHTS, 2)
def interrupt_object_store(run, rng):
    """The errors meet the reads of a restarted worker, or an archive."""
    if run.s3_proxy is None:
        return None
    errors = rng.choices([None, None, 500, 503, "disconnect", "truncate"], k=rng.randint(2, 8))
    run.s3_proxy.faults.extend(errors)
    return [errors, FAULTS["kill_worker"](run, rng)]


def log_rewind(run, start_time, step, is_new_job):
    """The step limit goes back too. Otherwise the job reaches its last step during the faults."""
    run.log.append("rewind", start=start_time, step=step, is_new_job=is_new_job)
    run.write_control_file("step_limit", str(step))


def kill_during_start(run, rng):
    time.sleep(rng.uniform(0, 1.5))
    return FAULTS[rng.choice(KILLS)](run, rng)


@register_fault(LIFECYCLE_WEIGHTS, 4)
def resume_from_archive(run, rng):
    """Archive during the other faults, delete every run directory, and start from the archive."""
    url = f"{run.s3_url or run.directory}/archive"
    events = []

    def try_archive():
        events.append(run.clients.run_command("archive", url, "--overwrite"))
        return events[-1]["error"] is None

    run.wait_until(try_archive, "an archive", 0.3)
    step = int(re.search(r"step (\d+)", events[-1]["reply"])[1])
    run.wait_for_other_faults()
    return restart_from_archive(run, rng, lambda: (step, ["--from-archive", url], False))


def restart_from_archive(run, rng, choose_source):
    """choose_source returns the step, the options, and whether --archive keeps its URL."""
    deployment = run.deployment
    with run.restart_launchers(deployment.machines):
        start_time = time.monotonic()
        deployment.kill(deployment.machines)
        for machine in deployment.machines:
            shutil.rmtree(deployment.get_run_directory(machine))
        step, deployment.archive_options, keeps_url = choose_source()
        offset = int((run.directory / "generation_offset").read_text()) + GENERATION_STRIDE
        run.write_control_file("generation_offset", str(offset))
        if not keeps_url:
            run.choose_archive_url()
        log_rewind(run, start_time, step, is_new_job=True)
    target = kill_during_start(run, rng)
    run.wait_until_running()
    return [step, target]


@register_fault(LIFECYCLE_WEIGHTS, 4)
def roll_back_job(run, rng):
    """Stop, go back to the oldest retained checkpoint, and resume."""
    run.wait_until_restart_is_tolerated()
    run.wait_for_other_faults()
    deployment, machines = run.deployment, run.deployment.machines
    with run.restart_launchers(machines):
        if run.is_at_last_step() or request_stop(run)["error"]:
            return None
        if not deployment.keeps_serving:
            run.collect_exits(machines, os.EX_TEMPFAIL)
        if not deployment.is_local:
            deployment.start([m for m in machines if m not in deployment.launchers], True)
            run.wait_until_served("stopped")
        checkpoints = run.clients.run_command("checkpoints", "--json")["reply"]
        step = checkpoints[0]["step"] if checkpoints else None
        if checkpoints:
            event = run.clients.run_command("rollback", "--step", step, *COMMAND_TIMEOUT)
            log_rewind(run, event["start"], step, is_new_job=False)
        if deployment.keeps_serving and rng.random() < 0.5:
            run.collect_exits(machines, os.EX_TEMPFAIL)
        elif not deployment.is_local:
            deployment.kill(machines)
    return step if step is None else [step, kill_during_start(run, rng)]


@register_fault(LIFECYCLE_WEIGHTS, 2)
def terminate_launchers(run, rng):
    """SIGTERM to every launcher, as a scheduler sends it."""
    run.wait_until_restart_is_tolerated()
    run.wait_until_running()
    deployment = run.deployment
    with run.restart_launchers(deployment.machines):
        run.wait_until(deployment.are_all_started, "every launcher's nodes")
        if run.is_at_last_step():
            return None
        send_signal(deployment.launchers.values(), signal.SIGTERM)
        run.collect_exits(deployment.machines, os.EX_TEMPFAIL, is_terminating=True)
    return "all"


@register_fault(LIFECYCLE_WEIGHTS, 2)
def terminate_machine(run, rng):
    """SIGTERM to one launcher drains its machine. Without a spare the job would wait."""
    deployment = run.deployment
    if deployment.is_local:
        return None
    run.wait_until_restart_is_tolerated()
    run.wait_for_other_faults()

    def has_all_agents():
        agents = [node for node in run.clients.last_status.nodes if node.role == "agent"]
        return {a.pid for a in agents} == {p.pid for p in deployment.find_nodes("agent").values()}

    run.wait_until(has_all_agents, "every agent", 0.1)
    machine = rng.choice(deployment.machines)
    with run.restart_launchers([machine]):
        if run.is_at_last_step():
            return None
        send_signal([deployment.launchers[machine]], signal.SIGTERM)
        run.collect_exits([machine], os.EX_TEMPFAIL, is_terminating=True)
    return machine
