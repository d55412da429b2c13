"""Maps the pages of a state that the user's function has allocated and not yet written."""

import mmap

from stepmark.parts.shared_buffer import populate_pages
from stepmark.state.snapshot.capture import group_regions
from stepmark.state.snapshot.origins import Target

_MINIMUM_BYTES = 64 << 10
"""The restore would fault in a smaller region page by page, after the wait for the other ranks."""


def prefault_state(state: object) -> None:
    """No value changes. A region that the kernel refuses, such as a read-only one, is left out.

    Pages that stay free for seconds may return to a hypervisor, and are then ten times as slow
    to touch. See journal/recovery.md.
    """
    target = Target(state, has_attributes=False)
    for region in group_regions(target.graph):
        if region.dense and region.end - region.start >= _MINIMUM_BYTES:
            start = region.start - region.start % mmap.PAGESIZE
            populate_pages(start, region.end - start)
