"""A packed rank never moves to a replacement whose host name was lost twice within an hour.

With --control, the second replacement has a new host name.
"""

from fleet_cluster import IS_CONTROL, Cluster, run_script

MOVE_TIMEOUT_SECONDS = 90


def is_running_unpacked(status):
    return status["state"] == "running" and status["committed_step"] and not status["extra_agents"]


def check_promise():
    options = ["--checkpoint-seconds=3", "--no-trial-restore"]
    with Cluster(5, options, ["--steps=100000"]) as cluster:
        cluster.create_job(5)
        for replacement in (4, 5 if IS_CONTROL else 4):
            cluster.require_status(lambda s: is_running_unpacked(s) and s["redundancy"] == 2, 90, "one rank each")
            cluster.kill_machines([4], delete_directories=True)
            cluster.require_status(lambda s: s["state"] == "running" and s["extra_agents"], 60, "a rank is packed")
            cluster.start_machine(replacement)
            name = cluster.get_machine_name(replacement)
            cluster.require_status(
                lambda s, name=name: any(n["machine"] == name and n["role"] == "agent" for n in s["nodes"]),
                60,
                "the replacement has joined",
            )
        if cluster.wait_for_status(is_running_unpacked, MOVE_TIMEOUT_SECONDS):
            return None
        status = cluster.log_status("at the timeout")
        return (
            f"{MOVE_TIMEOUT_SECONDS} s after {name} joined, it has no rank: "
            f"extra_agents={status['extra_agents']}, quarantined={status['quarantined']}, "
            f"refused_spares={status['refused_spares']}, message={status['message']!r}"
        )


run_script(check_promise)
