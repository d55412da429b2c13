"""Refuses a `node` command whose default failure domain would count its machine twice.

Each command binds an abstract Unix socket that names its job and its domain. Only processes of the
same kernel and network namespace can list it, and it ends with its process, so a match is proof.
See journal/bugs/two_commands_on_one_host.md.
"""

import hashlib
import secrets
import socket
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import quote, unquote

from stepmark.errors import UsageError
from stepmark.transport.handshake import Credentials
from stepmark.transport.name_groups import is_loopback_address

MAX_DOMAIN_CHARACTERS = 80
"""The name of a Unix socket has at most 107 bytes."""
JOB_TAG_BYTES = 3
"""Any local user can read the tag, so it is too short to confirm a guessed token."""


def register_failure_domain(
    resources: ExitStack, credentials: Credentials, host: str, explicit_domain: str | None
) -> None:
    """Raises UsageError without explicit_domain if the job has another domain on this machine."""
    if is_loopback_address(host):  # The whole cluster is on this machine, as in a local run.
        return
    job = repr((credentials.token, credentials.job_name)).encode()
    prefix = f"stepmark/{hashlib.blake2b(job, digest_size=JOB_TAG_BYTES).hexdigest()}/"
    domain = quote(explicit_domain or host, safe="")[:MAX_DOMAIN_CHARACTERS]
    names: list[str] = []
    with suppress(OSError):  # A sandbox may have no such sockets, or not list them.
        marker = resources.enter_context(socket.socket(socket.AF_UNIX))
        # The bind comes first, so that of two concurrent commands at least one finds the other.
        marker.bind(f"\0{prefix}{secrets.token_hex(4)}/{domain}")
        names = Path("/proc/net/unix").read_text(errors="replace").split()
    others = {name.rpartition("/")[2] for name in names if name.startswith(f"@{prefix}")} - {domain}
    if others and not explicit_domain:
        other = unquote(min(others))
        raise UsageError(
            f"--host {host} would count this machine as a second failure domain: another `node` "
            f"command of this job runs here in the domain {other}. Pass --failure-domain {other}"
        )
