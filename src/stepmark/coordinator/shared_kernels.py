"""Gives the storage nodes in containers of one machine one failure domain.

Such containers have different host names, and cannot see each other's launch/colocation.py.
See journal/bugs/two_commands_on_one_host.md.
"""

from collections import defaultdict
from collections.abc import Collection

from msgspec.structs import replace

from stepmark.quorum.messages import KernelId, NodeInfo, StorageReport
from stepmark.quorum.tolerance import RETAINED_PARITY_COUNT


class SharedKernels:
    def __init__(self) -> None:
        self._domains: dict[KernelId, str] = {}

    def update_domains(self, nodes: Collection[NodeInfo]) -> bool:
        """Return whether a domain is new. A kernel keeps its domain while it has a live node.

        Two merged domains would survive the loss of neither, and lower the parity. So the
        containers of one or two kernels stay domains of their own, like the nodes of a local run.
        """
        hosts: dict[KernelId, set[str]] = defaultdict(set)
        for info in nodes:
            if info.kernel_id:
                hosts[info.kernel_id].add(info.address[0])
        previous = {kernel: name for kernel, name in self._domains.items() if kernel in hosts}
        self._domains = dict(previous)
        if len({kernel.boot_id for kernel in hosts}) > RETAINED_PARITY_COUNT:
            for kernel, names in hosts.items():
                if len(names) > 1 and kernel.clock_offset is not None:
                    self._domains.setdefault(kernel, min(names))
        return self._domains != previous

    def apply_domain(self, report: StorageReport) -> StorageReport:
        info = report.info
        domain = self._domains.get(info.kernel_id) if info.kernel_id else None
        if domain in (None, info.failure_domain):
            return report
        return replace(report, info=replace(info, failure_domain=domain))
