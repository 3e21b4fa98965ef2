"""Runs `blobpool bench` in the background."""

import json
import signal
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from harness import BIN_DIRECTORY, Member, bind_to_parent, make_environment


@contextmanager
def run_load_generator(
    arguments: Sequence[str], writers: Sequence[Member], readers: Sequence[Member]
) -> Iterator[dict[str, Any]]:
    """Generates load during the block. The yielded dictionary has the JSON report afterwards."""
    command = [
        *(str(BIN_DIRECTORY / "blobpool"), "bench", *arguments),
        *("--json", "--keep-parts", "--duration", "2h"),
        *(f"--writer={member.url}" for member in writers),
        *(f"--reader={member.url}" for member in readers),
    ]
    report: dict[str, Any] = {}
    with subprocess.Popen(
        bind_to_parent(command), env=make_environment({}), stdout=subprocess.PIPE
    ) as process:
        try:
            yield report
            process.send_signal(signal.SIGINT)
            report |= json.loads(process.communicate()[0])
        finally:
            process.kill()
