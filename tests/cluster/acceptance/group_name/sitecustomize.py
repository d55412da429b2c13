"""On PYTHONPATH, resolves `machines.test` to the addresses in the control directory's `group`."""

import os
import socket
from pathlib import Path


def resolve_name(host, *arguments, resolve=socket.getaddrinfo, **options):
    path = Path(os.environ["CONTROL_DIRECTORY"], "group")
    hosts = path.read_text().split() if host == "machines.test" else [host]
    return [entry for each in hosts for entry in resolve(each, *arguments, **options)]


socket.getaddrinfo = resolve_name
