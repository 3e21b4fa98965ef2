"""Terminal output. Colors and the progress line appear only on a terminal."""

import os
import statistics
import sys
from collections.abc import Sequence

_IS_STYLED = sys.stdout.isatty() and "NO_COLOR" not in os.environ
_CLEAR_LINE = "\r\033[K" if _IS_STYLED else ""
_BAR_WIDTH = 24


def _apply_style(text: str, code: str) -> str:
    return f"\033[{code}m{text}\033[0m" if _IS_STYLED else text


def print_heading(text: str) -> None:
    print(f"{_CLEAR_LINE}\n{_apply_style(text, '1;36')}", flush=True)


def print_result(label: str, value: str) -> None:
    print(f"{_CLEAR_LINE}   {label:<24}{_apply_style(value, '1')}", flush=True)


def show_progress(fraction: float, text: str) -> None:
    """Draws a line that the next output replaces."""
    if _IS_STYLED:
        bar = ("█" * round(min(fraction, 1) * _BAR_WIDTH)).ljust(_BAR_WIDTH, "░")
        print(f"{_CLEAR_LINE}   {_apply_style(bar, '32')} {text}", end="", flush=True)


def format_bytes(byte_count: int) -> str:
    return f"{byte_count / 1e6:.1f} MB" if byte_count >= 100_000 else f"{byte_count} bytes"


def format_latencies(seconds: Sequence[float]) -> str:
    return f"median {statistics.median(seconds) * 1e3:.0f} ms, maximum {max(seconds) * 1e3:.0f} ms"
