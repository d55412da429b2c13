"""Decides which nodes run on this machine, and reserves their directory and ports."""

import errno
import logging
import os
import resource
import secrets
import socket
import threading
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import tenacity
from msgspec.structs import replace

from stepmark.arguments import digest_arguments, format_arguments
from stepmark.errors import UsageError, check_utf8
from stepmark.files import create_directory, is_disk_full, lock_directory, replace_file
from stepmark.launch.access import check_token_file, claim_run_directory
from stepmark.launch.colocation import register_failure_domain
from stepmark.launch.originals import find_originals
from stepmark.launch.undo import complete_undo
from stepmark.parts.archive import read_import_record
from stepmark.parts.archive_heartbeat import check_import_destination
from stepmark.parts.external_directory import check_local_destination, normalize_url
from stepmark.protocol.address_file import write_addresses
from stepmark.protocol.config import (
    JobConfig,
    NodeConfig,
    ProcessRole,
    RelayEndpoint,
    Role,
    split_target,
)
from stepmark.protocol.gate import create_gate
from stepmark.reader.client import ControlClient
from stepmark.reader.lease import DirectoryLease
from stepmark.reader.run_directory import (
    CREATED_NAME,
    LAUNCH_NAME,
    TOKEN_NAME,
    LaunchFileRestorer,
    is_copied_directory,
    list_known_machines,
    list_storage_directories,
    list_witness_directories,
    read_job_id,
    read_launch_info,
    write_launch_info,
)
from stepmark.storage.log_server import serve_log_request
from stepmark.storage.warning_log import WarningLog
from stepmark.system_calls import create_memory_file
from stepmark.transport.admission import accept_connections
from stepmark.transport.handshake import Credentials, TlsFiles
from stepmark.transport.name_groups import is_same_host, list_group_members, resolve_host
from stepmark.transport.sockets import Address, create_listener
from stepmark.transport.tokens import check_token_strength, read_secret

LOOPBACK = "127.0.0.1"
LOOPBACK_HOSTS = (LOOPBACK, "localhost")
MAX_COPY_THREADS = 4
PORT_TIMEOUT_SECONDS = 10.0
"""The workers of a killed launcher hold its ports until the kernel has freed their memory."""
RELEASE_TIMEOUT_SECONDS = 90.0
"""Longer than a launcher's waits for other machines after the job's end."""
MAX_READER_WAIT_SECONDS = 300.0
"""For as long, a launcher outlasts the job while a command reads it."""
logger = logging.getLogger(__name__)


@dataclass
class LaunchPlan:
    """Holds the run directory and the listening sockets until it is closed."""

    run_dir: Path
    job: JobConfig
    credentials: Credentials
    machine: str | None
    """None for a local cluster, in which each node counts as a machine."""
    resources: ExitStack
    lease: DirectoryLease = field(init=False)
    """Acquired after the checks that may refuse the command, because it writes a file."""
    nodes: list[NodeConfig] = field(default_factory=list)
    coordinators: tuple[Address, ...] = ()
    job_id: int = 0
    """The job of a machine's run directory, or 0. No other job can reach a local cluster."""
    launch_id: int = field(default_factory=lambda: 1 + secrets.randbits(62))
    failure_domains: dict[str, str] = field(default_factory=dict)
    """See LaunchInfo.failure_domains."""
    bind_host: str = LOOPBACK
    coordinator: NodeConfig | None = None
    """Of a `node` command. `nodes` has it only while it runs."""
    other_entries: tuple[Address, ...] = ()
    """Of --join, after `coordinators`."""
    unresolved_entries: tuple[Address, ...] = ()
    """Those of `coordinators` that have no address yet, and may name this machine."""
    relay: RelayEndpoint | None = None
    previous_launch_info: bytes | None = None
    """The content of LAUNCH_NAME before this plan replaced it."""

    def add_node(
        self,
        role: ProcessRole,
        name: str,
        directory: str,
        bind: Address,
        host: str,
        domain: str | None,
    ) -> Address:
        listener = self._open_listener(name, bind)
        config = NodeConfig(
            role=role,
            name=name,
            machine=self.machine or name,
            failure_domain=domain or self.machine or name,
            launch_id=self.launch_id,
            address=(host, listener.getsockname()[1]),
            listener_descriptor=listener.fileno(),
            data_dir=str(self.run_dir / directory),
            run_dir=str(self.run_dir),
            coordinators=(),
            credentials=self.credentials,
            job=self.job,
            job_id=self.job_id,
        )
        self.nodes.append(config)
        return config.address

    def start_log_server(self, bind: Address) -> None:
        """Answer `stepmark logs` in a thread of the launcher, until the plan is closed."""
        listener = self._open_listener("the logs", bind)
        serve = partial(serve_log_request, str(self.run_dir), partial(read_job_id, self.run_dir))
        warn = partial(WarningLog(logger).log_warning, "cannot accept a connection: %s")
        arguments = listener, self.credentials, serve, warn
        threading.Thread(target=accept_connections, args=arguments, daemon=True).start()
        self.resources.callback(listener.shutdown, socket.SHUT_RDWR)  # It ends a blocked accept.

    def _open_listener(self, name: str, bind: Address) -> socket.socket:
        retry = tenacity.Retrying(
            retry=tenacity.retry_if_exception(
                lambda error: isinstance(error, OSError) and error.errno == errno.EADDRINUSE
            ),
            stop=tenacity.stop_after_delay(PORT_TIMEOUT_SECONDS),
            wait=tenacity.wait_fixed(0.05),
            reraise=True,
        )
        try:
            return self.resources.enter_context(retry(create_listener, *bind))
        except OSError as error:
            raise UsageError(f"cannot listen on {bind[0]}:{bind[1]} for {name}: {error}") from error

    def add_witness(self, node_index: int, name: str, directory: str) -> None:
        node, witness = self.nodes[node_index], (name, str(self.run_dir / directory))
        self.nodes[node_index] = replace(node, witnesses=(*node.witnesses, witness))

    def add_relay(self, domain: str | None) -> None:
        """Give the nodes that were added so far one connection to each coordinator."""
        address = self.add_node(
            "relay", f"{self.machine}/relay", "", (LOOPBACK, 0), LOOPBACK, domain
        )
        self.relay = RelayEndpoint(
            address, Credentials(secrets.token_hex(32), is_network_trusted=True)
        )
        self.nodes = [replace(node, relay=self.relay) for node in self.nodes]

    def add_gate(self) -> None:
        """Let the machine's ranks tell its agents and its storage node when they wait."""
        slots = {n.name: i for i, n in enumerate(n for n in self.nodes if n.role == "agent")}
        gate = create_gate(max(1, 2 * len(slots)))  # The second half is for extra agents.
        for descriptor in (gate.memory, gate.event):
            self.resources.callback(os.close, descriptor)
        self.nodes = [replace(n, gate=replace(gate, slot=slots.get(n.name, 0))) for n in self.nodes]

    def add_address_file(self, coordinator_address: Address) -> None:
        descriptor = create_memory_file("stepmark-coordinators")
        self.resources.callback(os.close, descriptor)
        write_addresses(descriptor, ())
        self.nodes = [
            replace(node, address_file=descriptor, coordinator_address=coordinator_address)
            for node in self.nodes
        ]

    def finalize_nodes(self, coordinators: tuple[Address, ...], token_file: Path) -> None:
        agent_count = min(self.job.workers, sum(node.role == "agent" for node in self.nodes))
        cores_per_worker = len(os.sched_getaffinity(0)) // max(1, agent_count)
        copy_threads = max(1, min(MAX_COPY_THREADS, cores_per_worker))
        self.coordinators = coordinators
        args_fingerprint = digest_arguments(format_arguments(self.job.args))
        has_archive = bool(self.job.target and self.job.archive_destination)
        is_copy = not has_archive and is_copied_directory(self.run_dir)
        originals = find_originals(self.run_dir)
        shares_archive = has_archive and self.job.archive_destination in originals.values()
        for (path, _), url in originals.items():
            if shares_archive and url == self.job.archive_destination:
                logger.warning("%s is a copy of %s, which has written %s", self.run_dir, path, url)
        self.nodes = [
            replace(
                node,
                is_copy=is_copy,
                shares_archive=shares_archive,
                coordinators=coordinators,
                copy_threads=copy_threads,
                agent_count=max(1, agent_count),
                args_fingerprint=args_fingerprint,
                lease_marker=str(self.lease.marker_path),
            )
            for node in self.nodes
        ]
        is_local = self.machine is None
        with suppress(OSError):
            self.previous_launch_info = (self.run_dir / LAUNCH_NAME).read_bytes()

        def write_launch_files() -> None:
            write_launch_info(
                self.run_dir,
                coordinators,
                is_local,
                token_file,
                self.credentials,
                self.failure_domains,
                coordinator_address,
                is_copy,
                originals,
            )
            self.lease.set_file_restorer(LaunchFileRestorer(self.run_dir).restore_files)

        coordinator_address = self.nodes[0].coordinator_address
        try:
            write_launch_files()
        except OSError as error:  # A local cluster has no other disk.
            if is_local or not is_disk_full(error):
                raise OSError(error.errno, error.strerror, str(self.run_dir)) from error
            logger.warning("cannot write %s yet: %s", self.run_dir / LAUNCH_NAME, error)
            self.lease.set_file_restorer(write_launch_files)

    def restore_launch_info(self) -> None:
        """Call it after a refusal, so that no mistaken token, address or failure domain stays."""
        if self.previous_launch_info is not None and self.lease.marker_path.exists():
            with suppress(OSError):
                replace_file(self.run_dir / LAUNCH_NAME, self.previous_launch_info)


@dataclass(frozen=True)
class MachineOptions:
    join: tuple[Address, ...]
    token_file: Path
    credentials: Credentials
    host: str
    port: int
    agent_count: int = 1
    has_storage: bool = True
    failure_domain: str | None = None
    bind_host: str = "0.0.0.0"
    other_entries: tuple[Address, ...] = ()
    """Of --join, after the first hosts, which `join` has."""


def plan_local_cluster(
    resources: ExitStack,
    run_dir: Path,
    job: JobConfig,
    spare_count: int,
    coordinator_count: int,
    tls: TlsFiles | None = None,
) -> LaunchPlan:
    if job.target and job.archive_url and not (run_dir / CREATED_NAME).exists():
        read_import_record(job.archive_url, job.archive_step)
        _check_branch_archive(job)
        check_import_destination(job.archive_destination)
    run_dir = _lock_run_directory(resources, run_dir, job, is_local=True)
    lease = _acquire_lease(resources, run_dir)
    complete_undo(run_dir)
    token_file = run_dir / TOKEN_NAME
    if not token_file.exists():
        replace_file(token_file, secrets.token_hex(32).encode())
    # Every stored node must run: it may hold a vote and fragments.
    storage_names = {path.name for path in list_storage_directories(run_dir)}
    storage_names.update(f"storage-{index}" for index in range(job.storage_nodes))
    job = replace(job, create=job.target is not None and not (run_dir / CREATED_NAME).exists())
    credentials = Credentials(
        read_secret(token_file), tls=tls, is_network_trusted=True, accepts_encryption=True
    )
    plan = LaunchPlan(run_dir, job, credentials, None, resources)
    plan.lease = lease

    def add_node(role: Role, name: str) -> Address:
        return plan.add_node(role, name, name, (LOOPBACK, 0), LOOPBACK, None)

    coordinators = [add_node("coordinator", f"coordinator-{i}") for i in range(coordinator_count)]
    plan.nodes = [replace(node, join_index=index) for index, node in enumerate(plan.nodes)]
    # Every stored witness must run too, also in a launch with fewer coordinators.
    for index in range(max(coordinator_count, len(list_witness_directories(run_dir)))):
        plan.add_witness(index % coordinator_count, f"witness-{index}", f"witness-{index}")
    for name in sorted(storage_names):
        add_node("storage", name)
    for index in range(job.workers + spare_count if job.target else 0):
        add_node("agent", f"agent-{index}")
    plan.finalize_nodes(tuple(coordinators), token_file)
    return plan


def plan_machine(
    resources: ExitStack, run_dir: Path, job: JobConfig, options: MachineOptions
) -> LaunchPlan:
    """The coordinator listens on `port`, the storage node on the next, then one per agent."""
    check_utf8("--failure-domain", options.failure_domain)
    check_utf8("--token-file", str(options.token_file.resolve()))
    if tls := options.credentials.tls:
        check_utf8("the path of a TLS file", tls.certificate, tls.key, tls.authority)
    check_token_file(options.token_file)
    check_token_strength(options.token_file, options.credentials.job_name)
    _wait_for_previous_launcher(run_dir)
    run_dir = _lock_run_directory(resources, run_dir, job, is_local=False)
    # With --from-archive, a machine that stores nothing may join its job's successor.
    job_id = read_job_id(run_dir) if options.has_storage or job.archive_url is None else 0
    job = replace(job, create=job.create and not (job_id or (run_dir / CREATED_NAME).exists()))
    if job.create:
        _check_branch_archive(job)
    host, port = options.host, options.port
    join_index, unresolved_entries = _find_join_index(options)
    if job.create and join_index is None and list_group_members(options.join[0]):
        logger.warning(
            "this machine can only join a job that exists: %s has several addresses, and a new "
            "job needs a --join that begins with the names of single hosts",
            options.join[0][0],
        )
    plan = LaunchPlan(run_dir, job, options.credentials, f"{host}:{port}", resources)
    plan.job_id, plan.bind_host = job_id, options.bind_host
    plan.unresolved_entries = unresolved_entries
    plan.failure_domains = _merge_failure_domains(run_dir, options)
    register_failure_domain(resources, options.credentials, host, plan.failure_domains.get(host))

    # No other machine reaches LOOPBACK, so each command there counts as one, as in a local run.
    domain = plan.failure_domains.get(host, None if host in LOOPBACK_HOSTS else host)

    def add_node(role: Role, directory: str, offset: int) -> None:
        bind, name = (options.bind_host, port + offset), f"{plan.machine}/{directory}"
        plan.add_node(role, name, directory, bind, host, domain)

    add_node("coordinator", "coordinator", 0)
    plan.nodes[0] = replace(plan.nodes[0], join_index=join_index)
    host_index = int(join_index is None)  # Of the node that would host a witness.
    is_witness_directory = (run_dir / "witness").exists() and not (run_dir / "storage").exists()
    has_storage = options.has_storage and bool(job.target or not is_witness_directory)
    if has_storage:
        add_node("storage", "storage", 1)
    else:
        plan.start_log_server((options.bind_host, port + 1))
    for index in range(options.agent_count if job.target else 0):
        add_node("agent", f"agent-{index}", 2 + index)
    if not (plan.nodes[host_index:] or job.target):  # A witness runs inside another node.
        add_node("agent", "agent-0", 2)
    # On a storage node's disk it would prove nothing.
    if plan.nodes[host_index:] and not has_storage:
        plan.add_witness(host_index, f"{plan.machine}/witness", "witness")
    plan.lease = _acquire_lease(resources, run_dir)
    plan.add_gate()
    plan.add_relay(domain)
    plan.add_address_file((host, port))
    plan.finalize_nodes(options.join, options.token_file)
    plan.coordinator, plan.other_entries = plan.nodes[0], options.other_entries
    del plan.nodes[:host_index]
    return plan


def _find_join_index(options: MachineOptions) -> tuple[int | None, tuple[Address, ...]]:
    """Return this machine's index in options.join, or None and the entries without an address."""
    address, unresolved_entries = (options.host, options.port), []
    if address in options.join:
        return options.join.index(address), ()
    for index, entry in enumerate(options.join):
        if entry[1] == options.port and not resolve_host(entry[0]):
            unresolved_entries.append(entry)
        elif is_same_host(entry, address, options.bind_host):
            return index, ()
    return None, tuple(unresolved_entries)


def _wait_for_previous_launcher(run_dir: Path) -> None:
    """A `node` command holds run_dir after `stop` has returned, until the coordinators exit."""
    deadline, has_warned = time.monotonic() + RELEASE_TIMEOUT_SECONDS, False
    reader_deadline = time.monotonic() + MAX_READER_WAIT_SECONDS
    with suppress(UsageError, OSError):  # _lock_run_directory reports an unusable run_dir.
        info = read_launch_info(run_dir)
        if info.is_local or not _is_locked(run_dir):
            return
        credentials, job_id = info.load_credentials(), read_job_id(run_dir)
        peers = list_known_machines(run_dir, info)
        client = ControlClient(info.coordinators, credentials, job_id=job_id, peers=peers)
        with closing(client):
            while _is_locked(run_dir) and time.monotonic() < deadline:
                status = client.get_status(include_nodes=False)
                if status and status.state == "running":
                    return
                if status and status.has_readers and time.monotonic() < reader_deadline:
                    deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
                if not has_warned:
                    logger.warning("waiting for another `node` command to release %s", run_dir)
                has_warned = True
                time.sleep(0.1)


def _is_locked(run_dir: Path) -> bool:
    try:
        os.close(lock_directory(run_dir))
    except UsageError:
        return True
    return False


def _merge_failure_domains(run_dir: Path, options: MachineOptions) -> dict[str, str]:
    """Return the stored domain of each host, updated with options.failure_domain."""
    domains = {options.host: options.failure_domain} if options.failure_domain else {}
    if not (run_dir / CREATED_NAME).exists():  # The stored domain may have prevented the creation.
        return domains
    try:
        return read_launch_info(run_dir).failure_domains | domains
    except (UsageError, OSError) as error:
        if not domains and os.path.lexists(run_dir / LAUNCH_NAME):
            logger.warning(
                "cannot read the previous --failure-domain, so the default applies: %s", error
            )
        return domains


def _check_branch_archive(job: JobConfig) -> None:
    """The first copy refuses any other spelling of the URL."""
    url = job.archive_url
    if job.archive_step is not None and url and normalize_url(url) == job.archive_destination:
        raise UsageError(
            f"--from-step starts another job, which would take {job.archive_destination} from the "
            "job that writes it; omit --archive or pass another one. Unless that job was rolled "
            "back since its last copy, --from-archive without --from-step continues it instead"
        )


def _lock_run_directory(
    resources: ExitStack, run_dir: Path, job: JobConfig, is_local: bool
) -> Path:
    """It writes no file. A directory that it creates is removed again if it stays empty."""
    check_local_destination("--dir", run_dir)
    check_utf8("--dir", str(run_dir.resolve()))
    check_utf8("the target", job.target)
    check_utf8("--archive", job.archive_destination)
    check_utf8("--from-archive", job.archive_url)
    check_utf8("--allow-change", *job.allowed_changes)
    for index, text in enumerate(job.args):
        check_utf8(f"argument {index + 1} after --", text)
    if job.target:
        location, _ = split_target(job.target)
        if location.endswith(".py") and not Path(location).is_file():
            raise UsageError(f"target file {location} does not exist")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    run_dir = run_dir.resolve()
    is_new = not run_dir.exists()
    create_directory(run_dir)
    resources.callback(os.close, lock_directory(run_dir))
    if is_new:
        resources.callback(_remove_empty_directory, run_dir)
    claim_run_directory(run_dir, is_local)
    return run_dir


def _remove_empty_directory(directory: Path) -> None:
    with suppress(OSError):
        directory.rmdir()


def _acquire_lease(resources: ExitStack, run_dir: Path) -> DirectoryLease:
    lease = resources.enter_context(closing(DirectoryLease(run_dir)))
    create_directory(run_dir / "logs")
    return lease
