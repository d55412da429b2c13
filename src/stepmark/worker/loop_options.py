"""The keyword arguments of Worker.steps, which the adapters for frameworks take too."""

from collections.abc import Collection
from dataclasses import dataclass

from stepmark.data.arguments import check_strings
from stepmark.state.resharding.request import ReshardFunctions, check_reshard_functions


@dataclass(frozen=True)
class LoopOptions:
    unverified_keys: Collection[str] = ()
    process_local: Collection[str] = ()
    save_variables: bool = True
    replicated_keys: Collection[str] = ()
    reshard: ReshardFunctions | None = None
    last_phase: bool = True

    def __post_init__(self) -> None:
        check_strings("unverified_keys", self.unverified_keys)
        check_strings("process_local", self.process_local)
        check_strings("replicated_keys", self.replicated_keys)
        check_reshard_functions(self.reshard)
