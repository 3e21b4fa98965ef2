"""`blobpool bench` against real members."""

import json

from harness import Cluster


def test_bench_verifies_reads_on_replicas_and_removes_its_parts(cluster: Cluster) -> None:
    writers, readers = cluster.start_fleet(2, 1)
    result = cluster.run_cli(
        *("bench", "small", "--json", "--duration", "2s", "--rate", "50"),
        *("--tables", "2", "--prefill", "--drop-rate", "2", "--emulator", cluster.emulator.url),
        *(f"--writer={writer.url}" for writer in writers),
        f"--reader={readers[0].url}",
    )
    report = json.loads(result.stdout)
    assert report["acknowledged_count"] == report["acknowledgement"]["44000"]["count"] == 100
    # The prefill has made the first insert into every table.
    assert report["acknowledgement"]["44000_later"]["count"] == 100
    assert "44000_first" not in report["acknowledgement"]
    assert report["verified_bytes"] > 0
    assert report["replica_lag"]["count"] == 400
    assert report["operations"]["durability_probe"]["succeeded"] == 100
    assert report["store"]["requests"]["PUT"] > 0
    assert (report["wrong_answer_count"], report["failures_by_code"]) == (0, {})
    assert [writer.client.list_tables() for writer in writers] == [[], []]


def test_bench_accounts_for_every_scheduled_operation(cluster: Cluster) -> None:
    writer = cluster.start_member("writer")
    with cluster.emulator.inject_fault("stall", delay_seconds=1, operations=["conditional_put"]):
        result = cluster.run_cli(
            *("bench", "small", "--json", "--duration", "1s", "--rate", "100", "--keep-parts"),
            *("--max-pending", "10", "--writer", writer.url),
        )
    operations = json.loads(result.stdout)["operations"]
    assert operations["insert"]["shed"] > 0
    assert operations["read"]["skipped"] > 0
    for counts in (operations["insert"], operations["read"]):
        assert counts.pop("scheduled") == sum(counts.values()) == 100


def test_bench_drives_an_embedded_writer(cluster: Cluster) -> None:
    reader = cluster.start_member("reader", follow=["embedded"])
    result = cluster.run_cli(
        *("bench", "small", "--json", "--duration", "1s", "--rate", "20", "--keep-parts"),
        *("--merge-share", "0", "--reader", reader.url, "--embedded-writer", "embedded"),
        *(*cluster.pool_arguments, "--state-directory", cluster.directory),
    )
    assert json.loads(result.stdout)["failures_by_code"] == {}
    assert sum(table.part_count for table in reader.client.list_tables()) == 20


def test_bench_fails_when_a_reader_lacks_acknowledged_parts(cluster: Cluster) -> None:
    writer = cluster.start_member("writer")
    reader = cluster.start_member("reader", follow=["writer:other_*"])
    result = cluster.run_cli(
        *("bench", "small", "--json", "--duration", "1s", "--rate", "5"),
        *("--writer", writer.url, "--reader", reader.url),
        check=False,
    )
    assert result.returncode == 1
    assert json.loads(result.stdout.splitlines()[0])["wrong_answer_count"] >= 5
