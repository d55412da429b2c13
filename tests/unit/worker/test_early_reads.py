"""Which changes of the file system discard a process that has run its set-up early."""

import functools
import http.server
import os
import signal
import socket
import subprocess
import sys
import threading

import pytest

from stepmark.protocol.process import list_children

SCRIPT = """
import ctypes, mmap, os, signal, socket, sqlite3, subprocess, sys, threading
from stepmark.worker.early_reads import EarlyReads
{imported}
reads = EarlyReads()
assert not reads.error, reads.error
{setup}
print(flush=True)
sys.stdin.readline()
print(reads.describe_change())
assert "TracerPid:\\t0\\n" in open("/proc/self/status").read()
"""
APPEND = "echo 2 >> data/table"
NATIVE_OPEN = "ctypes.CDLL(None).open(b'data/table', 0)"
COMPARISON_ERROR = "its set-up has read from a server, whose data cannot be compared"
CREATE_DATABASE = "c = sqlite3.connect('data/db'); c.execute('CREATE TABLE t (v)'); c.close()"


def run_setup(directory, setup, edit, imported=""):
    """Return the reason for the discard. edit is a shell command, or a function of the pid."""
    (directory / "data").mkdir()
    (directory / "data/table").write_text("1")
    (directory / "latest").symlink_to("data")
    command = [sys.executable, "-P", "-c", SCRIPT.format(imported=imported, setup=setup)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=directory, text=True, **pipes) as process:
        process.stdout.readline()
        if callable(edit):
            edit(process.pid)
        else:
            subprocess.run(edit, shell=True, cwd=directory, check=True)
        reason = process.communicate("\n")[0].strip()
    if process.returncode:
        pytest.fail(f"the set-up exited with code {process.returncode}")
    return reason


@pytest.mark.parametrize(
    ("setup", "edit", "changed_path"),
    [
        ("open('data/table').read()", APPEND, "data/table"),
        (NATIVE_OPEN, APPEND, "data/table"),
        (NATIVE_OPEN, "echo 1 > new && mv new data/table", "data/table"),
        (NATIVE_OPEN, "rm data/table", "data/table"),
        (
            f"t = threading.Thread(target=lambda: {NATIVE_OPEN}); t.start(); t.join()",
            APPEND,
            "data/table",
        ),
        ("os.system('cd data && cat table > /dev/null')", APPEND, "data/table"),
        ("os.open('table', 0, dir_fd=os.open('data', 0))", APPEND, "data/table"),
        ("os.path.getsize('data/table')", APPEND, "data/table"),
        ("os.listdir('data')", "touch data/shard", "data"),
        ("os.path.exists('override')", "touch override", "override"),
        ("os.path.realpath('latest')", "mkdir new && ln -sfn new latest", "latest"),
        ("open('data/table', 'r+').write('own')", APPEND, "data/table"),
        ("os.chdir('latest'); open('table').read()", "mkdir new && ln -sfn new latest", "latest"),
        ("subprocess.run('true', cwd='latest')", "mkdir new && ln -sfn new latest", "latest"),
        (
            NATIVE_OPEN,
            "cp -p data/table old && printf 2 > data/table && touch -r old data/table",
            "data/table",
        ),
    ],
)
def test_change_after_an_early_read_is_reported(tmp_path, setup, edit, changed_path):
    expected = f"{tmp_path / changed_path} has changed since its set-up read it"
    assert run_setup(tmp_path, setup, edit) == expected


@pytest.mark.parametrize(
    ("imported", "setup"),
    [
        ("file = open('data/table')", "file.read()"),
        (
            f"descriptor = {NATIVE_OPEN}; libc = ctypes.CDLL(None)\n"
            "libc.mmap(*map(ctypes.c_long, (0, 1, 1, 1, descriptor, 0))); os.close(descriptor)",
            "pass",
        ),
        (
            "event = threading.Event()\n"
            f"t = threading.Thread(target=lambda: event.wait() and {NATIVE_OPEN}); t.start()",
            "event.set(); t.join()",
        ),
    ],
    ids=["descriptor", "mapping", "thread"],
)
def test_read_through_an_object_of_the_import_is_reported(tmp_path, imported, setup):
    assert "data/table has changed" in run_setup(tmp_path, setup, APPEND, imported)


@pytest.mark.parametrize(
    ("module", "write", "read"),
    [
        (
            "pyarrow.parquet",
            "m.write_table(sys.modules['pyarrow'].table([[1]], ['a']), p)",
            "m.read_table(p)",
        ),
        ("safetensors.numpy", "m.save_file({'a': m.np.ones(2)}, p)", "m.load_file(p)"),
        ("tokenizers", "m.Tokenizer(m.models.BPE()).save(p)", "m.Tokenizer.from_file(p)"),
    ],
)
def test_read_by_a_native_library_is_reported(tmp_path, module, write, read):
    pytest.importorskip(module)
    imported = f"import {module} as m; p = 'data/table'; {write}"
    assert "data/table has changed" in run_setup(tmp_path, read, APPEND, imported)


@pytest.mark.parametrize(
    ("setup", "edit"),
    [
        (NATIVE_OPEN, "ln data/table link && touch data/other"),
        ("os.path.exists('log'); open('log', 'a').write('own')", "echo step >> log"),
        ("open('data/table').read(); open('data/table', 'w').write('own')", "true"),
        (
            "os.listdir('data'); open('data/own', 'w'); open('data/own'); os.remove('data/own')",
            "true",
        ),
        ("os.path.exists('cache/table'); os.system('cp -r data new && mv new cache')", "true"),
        (f"{CREATE_DATABASE}; sqlite3.connect('data/db').execute('SELECT * FROM t')", "true"),
        ("open('latest/table').read(); print(2, file=open('data/table', 'a'), flush=True)", "true"),
        ("import shutil; os.path.exists('copy'); shutil.copy2('data/table', 'copy')", "true"),
        ("os.listdir('latest'); os.mkdir('latest/own'); os.rename('data/own', 'data/new')", "true"),
        ("a, b = socket.socketpair(); a.send(b'1'); b.recv(1)", "true"),
        ("os.makedirs('data', exist_ok=True)", "touch data/model"),
        ("ctypes.CDLL(None).open(None, 0); ctypes.CDLL(None).openat(999, b'table', 0)", APPEND),
    ],
)
def test_own_and_unrelated_changes_are_not_reported(tmp_path, setup, edit):
    assert run_setup(tmp_path, setup, edit) == ""


def test_traced_process_gets_its_signals_and_the_exit_codes_of_its_children(tmp_path):
    setup = (
        "seen = []; signal.signal(signal.SIGUSR1, lambda *_: seen.append(1))\n"
        "signal.raise_signal(signal.SIGUSR1); assert seen == [1]\n"
        "assert subprocess.call('exit 3', shell=True) == 3\n"
        "child = subprocess.Popen('kill -STOP $$; exit 4', shell=True)\n"
        "assert os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1])\n"
        "child.send_signal(signal.SIGCONT); assert child.wait() == 4"
    )
    assert run_setup(tmp_path, setup, "true") == ""


def test_process_whose_tracer_was_killed_is_discarded(tmp_path):
    reason = run_setup(tmp_path, "pass", lambda pid: os.kill(*list_children(pid), signal.SIGKILL))
    assert reason == "the tracer of its set-up's reads has exited"


def test_process_that_cannot_be_traced_says_so(tmp_path):
    """A process has at most one tracer."""
    setup = "assert 'cannot be traced: [Errno 1] ptrace' in EarlyReads().error"
    run_setup(tmp_path, setup, "true")


@pytest.mark.parametrize(
    ("read", "own_write", "edit", "changed_path"),
    [
        ("sqlite3.connect('data/db').execute('SELECT * FROM t')", "", "data/db", "data/db"),
        ("file = open('data/table', 'r+')", "file.write('3'); file.flush()", *["data/table"] * 2),
        ("os.listdir('data')", "open('data/own', 'w')", "data/shard", "data"),
    ],
)
def test_change_by_another_process_during_the_setup_is_reported(
    tmp_path, read, own_write, edit, changed_path
):
    """The import has started that process, so it is not traced."""
    imported = (
        f"{CREATE_DATABASE}\nother = subprocess.Popen('read line; echo 2 >> {edit}', "
        "shell=True, stdin=subprocess.PIPE)"
    )
    setup = f"{read}; other.communicate(b'\\n')\n{own_write}"
    expected = f"{tmp_path / changed_path} has changed since its set-up read it"
    assert run_setup(tmp_path, setup, "true", imported) == expected


def test_exit_of_the_tracer_is_reported_before_the_assignment(tmp_path):
    script = (
        "import os, queue, signal\n"
        "from stepmark.protocol.process import list_children\n"
        "from stepmark.worker.early_reads import EarlyReads\n"
        "EarlyReads((reasons := queue.Queue()).put)\n"
        "os.kill(*list_children(os.getpid()), signal.SIGKILL)\n"
        "print(reasons.get(timeout=60))"
    )
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert output == "the tracer of its set-up's reads has exited\n"


@pytest.mark.parametrize("is_connected_by_import", [False, True])
def test_read_from_a_server_is_reported(tmp_path, is_connected_by_import):
    family = socket.AF_INET if is_connected_by_import else socket.AF_UNIX
    address = ("127.0.0.1", 0) if is_connected_by_import else f"\0stepmark-test-{os.getpid()}"
    with socket.create_server(address, family=family) as server:
        threading.Thread(target=lambda: server.accept()[0].close(), daemon=True).start()
        connect = f"s = socket.socket({family:d}); s.connect({server.getsockname()!r}); "
        imported, setup = (connect, "") if is_connected_by_import else ("", connect)
        assert COMPARISON_ERROR in run_setup(tmp_path, f"{setup}s.recv(1)", "true", imported)


def test_change_of_a_download_is_reported(tmp_path):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        setup = (
            f"connection = http.client.HTTPConnection(*{server.server_address})\n"
            "connection.request('GET', '/data/table'); connection.getresponse().read()"
        )
        assert COMPARISON_ERROR in run_setup(tmp_path, setup, APPEND, "import http.client")
