"""The machines that run a job's coordinators, and those that start one if all are lost."""

from msgspec import Struct, field

from stepmark.transport.sockets import Address


class CoordinatorSet(Struct, frozen=True, omit_defaults=True):
    """It decides only which processes run. A leader's authority comes from its ballot alone."""

    appointed: tuple[Address, ...] = ()
    successors: dict[int, Address] = field(default_factory=dict)
    """By node id, in their order: the first voters to start a coordinator if none answers."""
    join_addresses: tuple[Address, ...] = ()
    """The hosts of the launch's --join. They could create another job, so they hear of this one."""
