"""Takes the StatefulDataLoader out of a loader that Accelerate has prepared.

The wrapper reads one batch ahead and calls a collective at each epoch, so a resume could not try a
seek in a forked process. The inner loader already has this rank's share of the batches.
"""

from typing import Any

from stepmark.data.source import InputContext
from stepmark.errors import UsageError
from stepmark.state.codec.instances import get_package


def unwrap_loader(loader: Any) -> Any:
    if get_package(type(loader)) != "accelerate":
        return loader
    if (
        type(loader).__name__ != "DataLoaderShard"
        or not loader.use_stateful_dataloader
        or loader.skip_batches
        or any(name != "generator" for name in loader.rng_types or ())
    ):
        raise UsageError(
            "a loader from Accelerator.prepare needs dataloader_config=DataLoaderConfiguration("
            "use_stateful_dataloader=True, dispatch_batches=False), the default rng_types, and no "
            "skip_first_batches"
        )
    return loader.base_dataloader


def synchronize_seed(loader: Any, context: InputContext) -> None:
    """Accelerate's ranks take their shares from one order, which rank 0's generator decides."""
    if generator := getattr(loader, "synchronized_generator", None):
        generator.manual_seed(int(context.all_gather(b"%d" % generator.initial_seed())[0]))
