"""Reads a member's counters, without the Prometheus package."""

import re

import urllib3

from harness import Member


def fetch_counter(member: Member, name: str) -> float:
    metrics = urllib3.request("GET", f"{member.url}/metrics").data.decode()
    [value] = re.findall(rf"^blobpool_{name}_total\S* (\S+)", metrics, re.MULTILINE)
    return float(value)
