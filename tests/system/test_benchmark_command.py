"""bench/run_benchmarks.py: a smoke run, and the tables of known results."""

import json
import os
import subprocess
import sys
import tempfile

import pytest

from harness import BIN_DIRECTORY, ROOT_DIRECTORY


def run_command(*arguments, environment=None):
    paths = [ROOT_DIRECTORY / "clients/python/src", ROOT_DIRECTORY / "tools"]
    environment = {**os.environ, "PYTHONPATH": ":".join(map(str, paths)), **(environment or {})}
    command = [sys.executable, ROOT_DIRECTORY / "bench/run_benchmarks.py", *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def make_results(*runs, commit="abc"):
    """Each run has a build, the pool's and the `s3` disk's inserts per second, and an error."""
    header = {"commit": commit, "machine": "2 cores", "start_time": "", "is_smoke_test": False}
    documents = [
        {
            "scenario": "inserts_1",
            "build": build,
            "seconds": 1,
            "steal_percent": 1.5,
            "reports": {
                "inserts_1 pool": {"inserts_per_second": pool_rate, "unused": 1},
                "inserts_1 s3": {"inserts_per_second": s3_rate},
                "inserts_1 local": {"inserts_per_second": 1234.56},
            },
            "error": error,
        }
        for build, pool_rate, s3_rate, error in runs
    ]
    return json.dumps(header | {"runs": documents})


def test_smoke_run_records_every_run_of_both_builds(tmp_path):
    path = tmp_path / "results.json"
    result = run_command(
        *("--smoke", "api_insert", "--output", path, "--compare", f"other={BIN_DIRECTORY}"),
        environment={"TMPDIR": str(tmp_path)},
    )
    assert result.returncode == 0, result.stderr
    results = json.loads(path.read_text())
    assert "cores of" in results["machine"]
    own_run, other_run = results["runs"]
    assert other_run["build"] == "other" != own_run["build"]
    assert set(other_run["reports"]) == {"api pool", "gateway pool"} <= set(own_run["reports"])
    # No PUT of the emulator's `s3` profile is faster.
    assert other_run["reports"]["api pool"]["p50_ms"] > 1
    assert "| HTTP API, p50 ms |" in result.stdout
    assert run_command("--input", path).stdout == result.stdout


def test_build_is_skipped_without_the_feature_and_fails_with_a_broken_one(tmp_path):
    program = tmp_path / "old/bin/blobpool"
    program.parent.mkdir(parents=True)
    program.write_text("#!/bin/sh\necho --member --gateway-listen\n")
    program.chmod(0o755)
    result = run_command(
        *("--smoke", "interfaces", "--compact", "--build-name", "old"),
        environment={"BLOBPOOL_BIN_DIRECTORY": str(program.parent), "TMPDIR": str(tmp_path)},
    )
    [[scenario, build, _, _, error]] = json.loads(result.stdout)["runs"]
    assert (result.returncode, scenario, build) == (1, "api_insert", "old")
    assert "s3-emulator" in error


def test_table_has_every_run_of_the_pool_and_marks_misses_timeouts_and_failures(tmp_path):
    path, page = tmp_path / "results.json", tmp_path / "page.md"
    first = make_results(("abc", 16.04, 10, ""), ("old", 5, None, ""), ("abc", 17, 11, ""))
    second = make_results(("abc", None, 10, ""), ("old", 99, None, "a wrong answer"))
    path.write_text(f"\ufeff{first}\r\n{second}\r\n")
    page.write_text("before\n<!-- statements -->\nstale \\1\n<!-- /statements -->\nafter\n")

    result = run_command("--input", path, "--update", page, "--compact")

    assert result.returncode == 1
    expected_text = """before
<!-- statements -->

| Figure | Target | Pool | old | `s3` disk | Local disk |
|---|---|---|---|---|---|
| Inserts/s, one client | ≥ 1.6 × `s3` | 16, **17**, **timeout** | 5, **failed** | 10\N{EN DASH}11 \
| 1,235 |

`run_benchmarks.py statements` at abc, on 2 cores, with up to 1.5% steal time.

<!-- /statements -->
after
"""
    assert page.read_text() == expected_text
    assert "unused" not in result.stdout
    path.write_text(result.stdout)
    run_command("--input", path, "--update", page)
    assert page.read_text() == expected_text


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (make_results(("a", 1, 1, ""), commit="a") + make_results(("abc", 1, 1, "")), "mixes"),
        (make_results(("abc", 1, 1, "")), "lacks the markers <!-- statements -->"),
        (make_results(("abc", 1, 1, ""))[:-9], "results.json is not a result"),
        ('{"runs": []}', "results.json is not a result"),
    ],
    ids=["two commits", "no markers", "truncated", "other fields"],
)
def test_bad_input_leaves_the_page_unchanged(tmp_path, text, message):
    path, page = tmp_path / "results.json", tmp_path / "page.md"
    path.write_text(text)
    page.write_text("text")
    result = run_command("--input", path, "--update", page)
    assert (result.returncode, page.read_text()) == (1, "text")
    assert message in result.stderr and "Traceback" not in result.stderr


def test_generated_pool_accepts_a_new_table(monkeypatch, tmp_path):
    if not (BIN_DIRECTORY / "compact-pool").exists():
        pytest.skip("`make programs` does not build compact-pool")
    monkeypatch.syspath_prepend(ROOT_DIRECTORY / "bench")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    from common.compact_pool import start_compact_pool

    options = {"blob-count": 100_000, "orphan-count": 0, "reader-count": 1, "latency": "none"}
    with start_compact_pool(options) as cluster:
        member = cluster.start_member("writer", arguments=["--no-gc"])
        member.client.insert_part("events", "p1", {"a": b"1"})
        assert member.client.read_part("events", "p1") == {"a": b"1"}
