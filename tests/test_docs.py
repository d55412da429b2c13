"""The documentation's links resolve, and its generated and index pages are current."""

import re
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import pytest

ROOT_DIRECTORY = Path(__file__).parents[1]
JOURNAL_INDEX = ROOT_DIRECTORY / "journal/README.md"
PAGES = [*sorted(ROOT_DIRECTORY.glob("*.md")), *sorted(ROOT_DIRECTORY.glob("docs/**/*.md"))]


def read_without_code_blocks(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(page), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_broken_links(page):
    broken_links = []
    text = re.sub(r"`[^`\n]*`", "", read_without_code_blocks(page))
    for link in re.findall(r"\]\(([^)\s]+)\)", text):
        url = urlsplit(link)
        if url.scheme:
            continue
        target = page.parent / url.path if url.path else page
        if not target.exists() or (url.fragment and url.fragment not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_relative_links_resolve(page):
    assert list_broken_links(page) == []


def test_missing_files_and_anchors_are_reported(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# `status --json`\n```sh\n# comment\n```\n"
        "[a](#status---json) [b](page.md#comment) [c](missing.md) [d](page.md)\n"
    )
    assert list_broken_links(page) == ["page.md#comment", "missing.md"]


def test_api_reference_matches_the_docstrings():
    pytest.importorskip("torchdata")
    command = [sys.executable, ROOT_DIRECTORY / "scripts/generate_reference.py"]
    expected = subprocess.check_output(command, text=True)
    assert (ROOT_DIRECTORY / "docs/reference.md").read_text() == expected, (
        "run: python scripts/generate_reference.py > docs/reference.md"
    )


def test_journal_index_lists_every_file():
    listed_names = set(re.findall(r"\]\(([\w-]+\.md)\)", JOURNAL_INDEX.read_text()))
    assert listed_names | {"README.md"} == {path.name for path in JOURNAL_INDEX.parent.glob("*.md")}
