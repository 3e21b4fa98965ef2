"""Rewrites the list in the README's "Known issues" from the open bugs in journal/."""

import re
from dataclasses import dataclass
from pathlib import Path

from harness import ROOT_DIRECTORY

README_PATH = ROOT_DIRECTORY / "README.md"
SEVERITIES = ["lost data", "security", "wrong answer", "crash", "hang", "other"]

_HEADER = re.compile(rf"# (.+)\n\nSeverity: ({'|'.join(SEVERITIES)})\. Status: (fixed|open)\.\n")
_TABLE = re.compile(r"^(\| Severity \| Open bug \|\n\|---\|---\|\n)(?:\|.*\n)*", re.MULTILINE)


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
    return Bug(path.stem.removeprefix("bug-"), *header.groups())


def list_open_bugs() -> list[Bug]:
    """Returns the most severe first."""
    bugs = map(read_bug, ROOT_DIRECTORY.glob("journal/bug-*.md"))
    open_bugs = [bug for bug in bugs if bug.status == "open"]
    return sorted(open_bugs, key=lambda bug: (SEVERITIES.index(bug.severity), bug.name))


def format_readme() -> str:
    rows = "".join(
        f"| {bug.severity.capitalize()} | {bug.title} ([details](journal/bug-{bug.name}.md)) |\n"
        for bug in list_open_bugs()
    )
    before, heading, after = _TABLE.split(README_PATH.read_text())
    return f"{before}{heading}{rows}{after}"


if __name__ == "__main__":
    README_PATH.write_text(format_readme())
