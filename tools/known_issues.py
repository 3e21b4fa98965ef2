"""Rewrites the list in docs/known-issues.md and the README's counts, from journal/bugs."""

import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from harness import ROOT_DIRECTORY

README_PATH = ROOT_DIRECTORY / "README.md"
LIST_PATH = ROOT_DIRECTORY / "docs/known-issues.md"
SEVERITIES = ["lost data", "security", "wrong answer", "crash", "hang", "other"]

_HEADER = re.compile(rf"# (.+)\n\nSeverity: ({'|'.join(SEVERITIES)})\. Status: (fixed|open)\.\n")
_TABLE = re.compile(r"^(\| Severity \| Open bugs? \|\n\|---\|---\|\n)(?:\|.*\n)*", re.MULTILINE)


@dataclass(frozen=True)
class Bug:
    name: str
    title: str
    severity: str
    status: str


def read_bug(path: Path) -> Bug:
    header = _HEADER.match(path.read_text())
    if not header:
        raise ValueError(f"{path} does not begin with {_HEADER.pattern}")
    return Bug(path.stem, *header.groups())


def list_open_bugs() -> list[Bug]:
    """Returns the most severe first."""
    bugs = map(read_bug, ROOT_DIRECTORY.glob("journal/bugs/*.md"))
    open_bugs = [bug for bug in bugs if bug.status == "open"]
    return sorted(open_bugs, key=lambda bug: (SEVERITIES.index(bug.severity), bug.name))


def replace_table_rows(path: Path, rows: list[str]) -> str:
    before, heading, after = _TABLE.split(path.read_text())
    return f"{before}{heading}{''.join(rows)}{after}"


def format_pages() -> dict[Path, str]:
    """Returns the expected content of each page that has a generated table."""
    bugs = list_open_bugs()
    counts = Counter(bug.severity for bug in bugs)
    count_rows = [f"| {severity.capitalize()} | {counts[severity]} |\n" for severity in SEVERITIES]
    bug_rows = [
        f"| {bug.severity.capitalize()} | {bug.title} "
        f"([details](../journal/bugs/{bug.name}.md)) |\n"
        for bug in bugs
    ]
    return {
        README_PATH: replace_table_rows(README_PATH, count_rows),
        LIST_PATH: replace_table_rows(LIST_PATH, bug_rows),
    }


if __name__ == "__main__":
    for page_path, content in format_pages().items():
        page_path.write_text(content)
