"""Fails if a module of src/ includes a header of a module that it does not link."""

import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"
# The modules that link `member` reach these through include/blobpool only.
PRIVATE_MODULES = {"blobs", "gc", "maintenance", "member", "pool", "refs", "replication", "upgrade"}


@cache
def find_dependencies(module: str) -> frozenset[str]:
    """Returns the modules that `module` links, directly or not."""
    text = (SOURCE_DIRECTORY / module / "CMakeLists.txt").read_text()
    names = set(re.findall(r"\bblobpool_(\w+)", text)) - {module}
    direct = frozenset(name for name in names if (SOURCE_DIRECTORY / name).is_dir())
    return direct.union(*map(find_dependencies, direct))


def find_violations(module: str) -> Iterator[str]:
    allowed = find_dependencies(module)
    if "member" in allowed:
        allowed -= PRIVATE_MODULES
    for path in sorted((SOURCE_DIRECTORY / module).rglob("*")):
        if path.suffix not in (".cc", ".h"):
            continue
        for header, owner in re.findall(r'#include "((\w+)/.*)"', path.read_text()):
            if owner not in allowed | {module, "blobpool"}:
                yield f"{path}: module={module} may not include {header}"


def main() -> None:
    modules = sorted(path.parent.name for path in SOURCE_DIRECTORY.glob("*/CMakeLists.txt"))
    if violations := [violation for module in modules for violation in find_violations(module)]:
        sys.exit("\n".join(violations))


if __name__ == "__main__":
    main()
