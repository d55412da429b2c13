"""Forks each worker from a template that has imported Stepmark and NumPy, but not the job.

PYTHONPATH=$PWD/journal/experiments/forked_workers python journal/experiments/restart_cpu.py

All generations of a rank then share one address layout. See journal/checkpoint-cpu.md.
"""

import os
import sys


def serve_forks(descriptor):
    import fcntl
    import gc
    import socket

    gc.disable()
    import numpy.random

    from stepmark.worker.main import main

    gc.freeze()
    gc.enable()
    connection = socket.socket(fileno=descriptor)
    while (request := socket.recv_fds(connection, 1000, 32))[0]:
        targets, sources = list(map(int, request[0].split())), request[1]
        if os.fork() == 0:
            parent_pid = os.getpid()
            if pid := os.fork():  # The agent adopts it once this process exits.
                connection.send(b"%d" % pid)
                os._exit(0)
            while os.getppid() == parent_pid:  # Its exit would kill a worker that is bound to it.
                os.sched_yield()
            connection.close()
            copies = [fcntl.fcntl(source, fcntl.F_DUPFD, 500) for source in sources]
            os.closerange(3, 500)
            for copy, target in zip(copies, targets, strict=True):
                os.dup2(copy, target)
                os.close(copy)
            sys.argv[1:] = [str(targets[2])]
            numpy.random.seed()
            return main()
        os.wait()
        connection.send(b"adopted")
        for source in sources:
            os.close(source)


def patch_agent():
    import socket
    import subprocess
    from types import SimpleNamespace

    from stepmark.agent import worker_process, worker_supervisor

    connection, remote = socket.socketpair(type=socket.SOCK_SEQPACKET)
    script = f"import sitecustomize; sitecustomize.serve_forks({remote.fileno()})"
    command = [sys.executable, "-u", "-P", "-c", script, "worker.main"]
    template = subprocess.Popen(
        command, env=worker_process.DEFAULT_ENVIRONMENT | os.environ, pass_fds=[remote.fileno()]
    )

    class ForkedProcess(subprocess.Popen):
        def _execute_child(self, _command, _executable, _hook, _closes, descriptors, *others):
            output = others[8]  # The pipe's write end, in the signature of Python 3.11.
            targets = " ".join(map(str, (1, 2, *descriptors))).encode()
            socket.send_fds(connection, [targets], [output, output, *descriptors])
            os.close(output)
            self.pid, self._child_created = int(connection.recv(100)), True
            connection.recv(100)

    list_children = worker_supervisor.list_children
    worker_supervisor.list_children = lambda pid: [*set(list_children(pid)) - {template.pid}]
    worker_process.subprocess = SimpleNamespace(**vars(subprocess) | {"Popen": ForkedProcess})


if "stepmark.launch.node_main" in sys.orig_argv and any("agent" in a for a in sys.orig_argv):
    patch_agent()
