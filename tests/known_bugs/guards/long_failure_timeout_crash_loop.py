"""A --failure-timeout above 2^31 ms makes every node crash and restart without end."""

from guards_harness import TARGET, run_scenario, wait_until


def check_timeout(harness, options):
    timeout_seconds = 999_999 if options.control else 9_999_999
    process = harness.start_process(
        "run",
        "run",
        TARGET,
        "--workers",
        1,
        "--dir",
        "run",
        "--storage-nodes",
        3,
        "--failure-timeout",
        timeout_seconds,
        "--",
        "--steps",
        10,
    )
    wait_until(lambda: process.poll() is not None or harness.read_log("run").count("will be restarted") > 20, 90)
    crash_count = harness.read_log("run").count("will be restarted")
    return process.poll() not in (0, 2), f"exit code {process.poll()}, after {crash_count} crashes of nodes"


run_scenario(check_timeout)
