"""Reads the storage nodes' control records and manifest files. It does not import stepmark."""

import contextlib
import os
import struct

import msgspec
import xxhash


def decode_envelope(data):
    _, _, size = struct.unpack_from("<8sII", data)
    if data[16 + size : 24 + size] != xxhash.xxh3_64_digest(data[: 16 + size]):
        raise ValueError("the envelope does not match its checksum")
    return msgspec.msgpack.decode(data[16 : 16 + size])


def read_newest_record(directories):
    """Return the highest record that any node has accepted, and the machine index of each node id."""
    states = {}
    for index, directory in directories.items():
        with contextlib.suppress(OSError, ValueError, struct.error):
            states[index] = decode_envelope((directory / "control").read_bytes())
    newest = max(states.values(), key=lambda state: state["accepted"], default={})
    record = decode_envelope(newest["encoded_record"]) if newest.get("encoded_record") else {}
    for name in ("membership", "launch", "index"):  # Format 6 groups the fields in sections.
        record |= record.pop(name, {})
    return record, {state["node_id"]: index for index, state in states.items()}


def read_manifest_file(directory, digest):
    with contextlib.suppress(OSError):
        content = (directory / "manifests" / digest.hex()).read_bytes()
        if xxhash.xxh3_128_digest(content) == digest:
            return decode_envelope(content)
    return None


def has_manifest(directory, record):
    """Whether the catalog and the newest checkpoint's manifest are intact, and the catalog's other files exist."""
    if not (catalog := read_manifest_file(directory, record["catalog"][0])):
        return False
    chains = [*catalog["outputs"], *(entry[0] for entry in catalog["checkpoints"])]
    manifest = read_manifest_file(directory, chains[-1][0])
    step = record["checkpoints"][-1]["step"]
    old_counts = [old_count for resize_step, old_count, _ in record.get("resizes", ()) if resize_step >= step]
    return (
        manifest is not None
        and manifest["checkpoint"]["step"] == step
        and len(manifest["checkpoint"]["parts"]) == [*old_counts, record["world_size"]][0]
        and all(os.path.exists(directory / "manifests" / digest.hex()) for chain in chains for digest in chain)
    )


def sample_new_manifest(directories, seen_times):
    """Describe the copies of the newest accepted manifest, once for each checkpoint.

    Return None if a later record was accepted meanwhile, because its commit may have retired the files.
    """
    record, machines = read_newest_record(directories)
    if not record.get("checkpoints") or (checkpoint := record["checkpoints"][-1])["unix_time"] in seen_times:
        return None
    if not record.get("catalog"):  # A record of format 4, or an imported one, holds its manifests itself.
        seen_times.add(checkpoint["unix_time"])
        return None
    holders = [index for index, directory in directories.items() if has_manifest(directory, record)]
    if read_newest_record(directories)[0].get("catalog") != record["catalog"]:
        return None
    seen_times.add(checkpoint["unix_time"])
    return {
        "step": checkpoint["step"],
        "creation_time": checkpoint["unix_time"],
        "holders": holders,
        "listed": [machines.get(node_id) for node_id in record["storage_nodes"]],
        "voter_count": len(record["voters"]),
    }
