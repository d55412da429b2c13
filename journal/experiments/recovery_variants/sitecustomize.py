"""Turns the changes of journal/recovery.md off, and logs the phases of each restore.

recovery_time.py puts this directory on PYTHONPATH. RECOVERY_VARIANT joins the changes that stay on
with "+": cancel, preload (which needs cancel), reserve, prefault, fence, recycle, direct.
"""

import json
import mmap
import os
import sys
import time


def log_calls(owner, name, phase):
    function = getattr(owner, name)

    def call(*arguments, **keywords):
        start_time = time.time()
        result = function(*arguments, **keywords)
        with open(os.environ["RECOVERY_LOG"], "a") as log:
            log.write(json.dumps([phase, start_time, time.time()]) + "\n")
        return result

    setattr(owner, name, call)


def patch_coordinator(changes):
    from stepmark.coordinator.leader import Leader
    from stepmark.coordinator.scheduling.formation import GroupFormation

    send_directives = Leader._send_directives
    if "cancel" not in changes:
        Leader._send_directives = lambda self, now, is_last: (
            is_last or send_directives(self, now, is_last)
        )
    if "preload" not in changes:
        GroupFormation.list_preloads = lambda *_: {}


def patch_agent(changes):
    from stepmark.agent import memory_reserve, transfers

    log_calls(transfers, "download_part", "download")
    if "reserve" not in changes:
        memory_reserve.MemoryReserve.resize = lambda *_: None


def read_with_direct_io(server, connection, fragment):
    """Rejected: it avoids the page cache, but has no readahead."""
    from stepmark.storage import fragment_server, fragment_store

    buffer = memoryview(mmap.mmap(-1, fragment_store.IO_BYTES))
    with fragment_store.open_fragment(server._store.data_dir, fragment) as (file, header):
        fragment_server.send_message(connection, header)
        fragment_store._enable_direct_io(file.fileno())
        for offset in range(0, header.size, len(buffer)):
            os.preadv(file.fileno(), [buffer], offset)
            connection.sendall(buffer[: header.size - offset])


def patch_storage(changes):
    from stepmark.storage.fragment_server import FragmentServer, FragmentStore
    from stepmark.storage.machine import StorageMachine

    write = FragmentStore.write

    def write_without_recycling(store, fragment, size, begin, receive_into, receive_digest):
        def receive(buffer):
            try:
                receive_into(buffer)
            except ConnectionError as error:
                raise TimeoutError from error  # The store deletes the file.

        write(store, fragment, size, begin, receive, receive_digest)

    if "direct" in changes:
        FragmentServer._serve_read = read_with_direct_io
    if "fence" not in changes:
        check_access = StorageMachine.check_access
        StorageMachine.check_access = lambda *arguments: (
            None if sys._getframe(1).f_code.co_name == "check_fence" else check_access(*arguments)
        )
    if "recycle" not in changes:
        FragmentStore.write = write_without_recycling


def patch_worker(changes):
    from stepmark.state import loop_state
    from stepmark.worker import worker

    log_calls(loop_state, "StateRestore", "copy")
    if "prefault" not in changes:
        worker.prefault_state = lambda _: None


def patch_process():
    changes = os.environ["RECOVERY_VARIANT"].split("+")
    patches = {"coordinator": patch_coordinator, "agent": patch_agent, "storage": patch_storage}
    if "stepmark.worker.main" in sys.orig_argv:
        patch_worker(changes)
    elif "stepmark.launch.node_main" in sys.orig_argv:
        next(patch for role, patch in patches.items() if role in sys.orig_argv[-1])(changes)


patch_process()
