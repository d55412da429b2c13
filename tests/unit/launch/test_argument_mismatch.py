import pytest

from stepmark.arguments import digest_arguments, format_arguments
from stepmark.protocol.fingerprint import describe_differences
from stepmark.quorum.record import NO_VERSION, ControlRecord
from tests.cluster.harness import run_command


def create_environment(args):
    return {"args": digest_arguments(format_arguments(args))}


@pytest.mark.parametrize(
    ("saved", "current", "location"),
    [
        (["--key", "s3cret", "--lr", "1"], ["--key", "s3cret", "--lr", "2"], "4 (--lr)"),
        (["--key=s3cret"], ["--key=other"], "1 (--key)"),
        (['s3"cret\\', "a"], ['s3"cret\\', "b"], "2"),
        (["s3cret", "--fast"], ["s3cret"], "2 (--fast)"),
        (["-ps3cret"], [""], "1"),
    ],
)
def test_mismatch_names_the_argument_but_no_value(saved, current, location):
    message = describe_differences(create_environment(saved), create_environment(current))
    assert message == f"args differ at argument {location} (--allow-change args accepts this)"


def test_mismatch_beyond_the_stored_prefix_shows_no_value():
    saved, current = (create_environment(["s3cret", "x" * 200 + last]) for last in "ab")
    assert describe_differences(saved, current) == "args differ (--allow-change args accepts this)"


def test_record_of_an_earlier_format_keeps_no_value():
    record = ControlRecord(1, NO_VERSION, 1, (), environment={"args": '["--key", "s3cret"]'})
    assert record.environment == create_environment(["--key", "s3cret"])
    assert "s3cret" not in repr(record)


def test_no_file_of_a_run_or_its_archive_holds_an_argument(tmp_path):
    job, root = tmp_path / "job.py", tmp_path / "results"
    job.write_text("def train(worker):\n    for _ in worker.steps({}, range(2)):\n        pass\n")
    options = ["--workers", 1, "--dir", root / "run", "--archive", root / "archive"]
    run_command("run", f"{job}:train", *options, "--", "--key", "s3cret", "--other=s3cret")
    assert list(root.glob("archive/objects/*"))
    assert not [p for p in root.rglob("*") if p.is_file() and b"s3cret" in p.read_bytes()]
