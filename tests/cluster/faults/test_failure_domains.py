import os
from contextlib import ExitStack, suppress

from stepmark.errors import StepmarkError
from tests.cluster.faults.machines import start_machine
from tests.cluster.harness import wait_until

DOMAINS = ["rack-a", "rack-b", "rack-b", "rack-c", "rack-c"]


def is_serving(scenario):
    with suppress(StepmarkError):
        return scenario.get_status()


def test_job_survives_the_loss_of_a_failure_domain(scenario):
    # Loopback addresses that are unique to this process, because machines use fixed ports.
    hosts = [f"127.{100 + i}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}" for i in range(5)]
    domains = dict(zip(hosts, DOMAINS, strict=True))
    with ExitStack() as resources:
        processes = [
            start_machine(
                *(scenario, host, hosts, resources),
                *("--workers", 2, "--checkpoint-steps", 5, "--failure-domain", domain),
                *("--agents", int(domain != "rack-c")),
            )
            for host, domain in domains.items()
        ]
        wait_until(lambda: is_serving(scenario), scenario.read_log)
        scenario.wait_for_commits()
        record = scenario.read_record()
        for stored in record.iterate_objects():
            used = [
                domains[record.membership.node_names[node].partition(":")[0]]
                for node in stored.holders
            ]
            assert len(set(used)) == len(used) == stored.data_count + 1
        for process in processes[3:]:
            process.kill()
        scenario.kill_node(rank=1)
        wait_until(lambda: len(scenario.read_events("running")) == 2, scenario.read_log)
        scenario.wait_for_commits(3)
        assert scenario.check_output() > record.checkpoints[-1].step
