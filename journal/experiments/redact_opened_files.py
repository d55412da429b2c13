"""Hides the content of small files that were opened. See bugs/exception_text_holds_secret.md."""

import json
import sys
import tempfile
import timeit
from contextlib import suppress
from pathlib import Path

SECRET = "c2VjcmV0LWtleS0xMjM0"
opened_paths = set()


def record_open(event, arguments):
    if event == "open" and isinstance(arguments[0], str):
        opened_paths.add(arguments[0])


def redact_text(text):
    for path in map(Path, list(opened_paths)):
        with suppress(OSError, UnicodeDecodeError):
            if path.stat().st_size <= 4096 and len(content := path.read_text().strip()) >= 8:
                text = text.replace(content, "***")
    return text


def read_whole_file(path):
    path.write_text(SECRET)
    return path.read_text()


def read_json_field(path):
    path.write_text(json.dumps({"client": "a", "value": SECRET}))
    return json.loads(path.read_text())["value"]


def read_rotated_file(path):
    secret = read_whole_file(path)
    path.write_text("the next secret")
    return secret


def read_service_reply(_path):
    return SECRET


def measure_id_nanoseconds():
    """Snapshots call `id` for each object, and it raises an audit event."""
    return min(timeit.repeat("id(0)", number=200_000, repeat=5)) / 200_000 * 1e9


def main():
    nanoseconds = measure_id_nanoseconds()
    sys.addaudithook(record_open)
    print(f"id(): {nanoseconds:.0f} ns, with the hook {measure_id_nanoseconds():.0f} ns")
    for read_secret in (read_whole_file, read_json_field, read_rotated_file, read_service_reply):
        with tempfile.TemporaryDirectory() as directory:
            text = redact_text(f"{read_secret(Path(directory, 'key'))} was refused")
        print(f"{read_secret.__name__}: {'leaks' if SECRET in text else 'hidden'}")


if __name__ == "__main__":
    main()
