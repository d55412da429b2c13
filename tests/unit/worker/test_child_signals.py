"""A job can end the children that outlive a scheduler's SIGTERM, as it can in plain Python."""

import subprocess
import sys

import pytest

SCRIPT = """
import ctypes, multiprocessing, os, signal, subprocess, sys, time
from stepmark.worker.child_signals import protect_children

def sleep(report):
    report()
    time.sleep(600)

def handle_signal(report):
    signal.signal(signal.SIGTERM, lambda *_: os._exit(7))
    sleep(report)

def hold_gil(report):
    libc = ctypes.PyDLL(None)
    libc.write(writer, b".", 1)
    libc.sleep(600)

def end_own_children(report):
    program = subprocess.Popen(["sleep", "600"], preexec_fn=os.setsid)
    other_program = subprocess.Popen(["sleep", "600"])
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
KILL = "os.kill(child.pid, signal.SIGTERM)"


@pytest.mark.parametrize(
    ("function", "statement", "expected"),
    [
        ("sleep", KILL, -15),
        ("sleep", "os.system(f'setsid --wait sh -c \"kill {child.pid}\"')", -15),
        ("handle_signal", "child.terminate()", 7),
        ("hold_gil", "child.terminate()", -9),
        ("end_own_children", KILL, -15),
        ("load_batches", "child.terminate()", 0),
    ],
)
def test_sigterm_to_one_child_takes_effect(function, statement, expected):
    command = [sys.executable, "-W", "ignore", "-c", SCRIPT, function, statement]
    assert int(subprocess.check_output(command, timeout=120, start_new_session=True)) == expected
