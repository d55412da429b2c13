import hashlib

import msgspec
import pytest
import xxhash

from stepmark.arguments import digest_arguments, format_arguments
from stepmark.parts.archive import open_archive
from stepmark.protocol.fingerprint import describe_differences
from stepmark.worker.digests import Reference
from tests.cluster.harness import run_command
from tests.records import decode_earlier_record

RELEASED_FINGERPRINTS = [
    ([], "831154110e30ac6a[]"),
    (["--key=a", "--lr", "1"], 'a8cea926e34413ef["--key=208","--lr=182","=65c"]'),
    (["--a", "x" * 200], 'ee87e52c741af58a["--a=f12"]'),
    (["x" * 200], "3c1f2b7c9ba5476e[]"),
]
"""As release 0.3.0 computed them."""


def create_environment(args):
    return {"args": digest_arguments(format_arguments(args))}


@pytest.mark.parametrize(
    ("saved", "current", "location"),
    [
        (["--key", "s3cret", "--lr", "1"], ["--key", "s3cret", "--lr", "2"], "in a value"),
        (["--key=s3cret"], ["--key=other"], "in a value"),
        (["--key=s3cret"], ["--name=s3cret"], "at argument 1 (--name)"),
        (['s3"cret\\', "a"], ['s3"cret\\', "a", "b"], "at argument 3"),
        (["s3cret", "--fast"], ["s3cret"], "at argument 2 (--fast)"),
        (["-ps3cret"], [""], "in a value"),
        (["s3cret", "x" * 200 + "a"], ["s3cret", "x" * 200 + "b"], "in a value"),
    ],
)
def test_mismatch_shows_no_value(saved, current, location):
    message = describe_differences(create_environment(saved), create_environment(current))
    assert message == f"args differ {location} (--allow-change args accepts this)"


def test_each_guess_needs_all_arguments_and_a_slow_hash():
    fast_digest = xxhash.xxh3_64_hexdigest(b'["--pin", "123456", "7"]').encode()
    digest = hashlib.scrypt(
        fast_digest, salt=b"stepmark arguments", n=65536, r=8, p=1, maxmem=1 << 27, dklen=16
    )
    expected = f'scrypt:{digest.hex()}["--pin","",""]'
    assert create_environment(["--pin", "123456", "7"]) == {"args": expected}


@pytest.mark.parametrize(("args", "stored"), RELEASED_FINGERPRINTS)
def test_record_of_version_3_gets_the_fingerprint_of_its_arguments(args, stored):
    record = decode_earlier_record(3, environment={"args": stored})
    assert record.index.environment == create_environment(args)


def test_record_of_an_earlier_format_keeps_no_value():
    record = decode_earlier_record(3, environment={"args": '["--key", "s3cret"]'})
    assert record.index.environment == create_environment(["--key", "s3cret"])
    assert "s3cret" not in repr(record)


def test_no_file_of_a_run_or_its_archive_holds_an_argument(tmp_path):
    job, root = tmp_path / "job.py", tmp_path / "results"
    job.write_text("def train(worker):\n    for _ in worker.steps({}, range(2)):\n        pass\n")
    options = ["--workers", 1, "--dir", root / "run", "--archive", root / "archive"]
    options += ["--milestone-steps", 1]
    run_command("run", f"{job}:train", *options, "--", "--key", "s3cret", "--other=s3cret")
    assert list(root.glob("archive/objects/*"))
    assert not [p for p in root.rglob("*") if p.is_file() and b"s3cret" in p.read_bytes()]
    record = open_archive(str(root / "archive")).read_newest_record()
    reference = msgspec.msgpack.decode(record.checkpoints[0].parts[0].reference, type=Reference)
    encoded = msgspec.msgpack.encode(record.index.environment, order="sorted")
    assert record.index.environment["args"].startswith("scrypt:")
    assert reference.program == xxhash.xxh3_64_intdigest(encoded)
