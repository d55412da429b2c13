"""A job can end the children that outlive a scheduler's SIGTERM, as it can in plain Python."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

SCRIPT = """
import _signal, ctypes, multiprocessing, os, pickle, signal, subprocess, sys, time
from multiprocessing.shared_memory import SharedMemory
from stepmark.worker.child_signals import protect_children

def sleep(report):
    report()
    time.sleep(600)

def handle_signal(report):
    signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
    sleep(report)

def raise_signal_again(report):
    def clean_up(number, _):
        signal.signal(number, signal.SIG_DFL)
        signal.raise_signal(number)

    signal.signal(signal.SIGTERM, clean_up)
    sleep(report)

def defer_signal(report):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    report()
    os.read(inner_reader, 1)
    os._exit(7)

def use_shared_memory(report):
    SharedMemory(create=True, size=1).unlink()
    print(int(signal.SIGTERM in _signal.pthread_sigmask(signal.SIG_BLOCK, [])), end="", flush=True)
    report()

def hold_gil(report):
    libc = ctypes.PyDLL(None)
    libc.write(writer, b".", 1)
    libc.sleep(600)

def end_own_children(report):
    program = subprocess.Popen(["sleep", "600"], preexec_fn=os.setsid)
    other_program = subprocess.Popen(["sleep", "600"])
    assert system("exec grep -q '^SigBlk:.0*$' /proc/self/status") == 0
    if not (forked_pid := os.fork()):
        sleep(lambda: os.write(inner_writer, b"."))
    os.read(inner_reader, 1)
    for pid in (program.pid, other_program.pid, forked_pid):
        os.kill(pid, signal.SIGTERM)
        assert os.waitpid(pid, 0)[1] == signal.SIGTERM
    sleep(report)

def load_batches(report):
    torch._C._set_worker_signal_handlers()
    sleep(report)

if sys.argv[1] == "load_batches":
    import torch
protect_children()
system = pickle.loads(pickle.dumps(os.system))
(reader, writer), (inner_reader, inner_writer) = os.pipe(), os.pipe()
child = multiprocessing.get_context("fork").Process(
    target=globals()[sys.argv[1]], args=(lambda: os.write(writer, b"."),)
)
child.start()
os.read(reader, 1)
exec(sys.argv[2])
child.join()
print(child.exitcode)
"""
TERMINATED = (-15, -9)
"""On a busy machine, the sender may take the child for one that cannot get the GIL."""
KILL = "os.kill(child.pid, signal.SIGTERM)"


@pytest.mark.parametrize(
    ("function", "statement", "expected"),
    [
        ("sleep", KILL, TERMINATED),
        ("sleep", "os.system(f'setsid --wait sh -c \"kill {child.pid}\"')", [-15]),
        ("handle_signal", "child.terminate()", [7]),
        ("raise_signal_again", "child.terminate()", [-15]),
        ("defer_signal", "child.terminate(); os.write(inner_writer, b'.')", [7]),
        ("use_shared_memory", "", [10]),  # The filter is still active, and the exit code is 0.
        ("hold_gil", KILL, [-9]),
        ("end_own_children", KILL, TERMINATED),
        ("load_batches", "child.terminate()", [0]),
    ],
)
def test_sigterm_to_one_child_takes_effect(function, statement, expected):
    command = [sys.executable, "-W", "ignore", "-c", SCRIPT, function, statement]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as process:
        try:
            assert int(process.communicate(timeout=60)[0]) in expected
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
