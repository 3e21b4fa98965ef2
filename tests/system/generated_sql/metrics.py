"""Reads a member's counters and problems, without the Prometheus package."""

import re

import urllib3

from harness import Member


def fetch_counter(member: Member, name: str) -> float:
    metrics = urllib3.request("GET", f"{member.url}/metrics").data.decode()
    [value] = re.findall(rf"^blobpool_{name}_total\S* (\S+)", metrics, re.MULTILINE)
    return float(value)


def fetch_problem_kinds(member: Member) -> list[str]:
    status = urllib3.request("GET", f"{member.url}/v1/status").json()
    return [problem["kind"] for problem in status["problems"]]
