"""`blobpool tables`, `select-writer` and `serve --read-only`, without ClickHouse."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import blobpool
from harness import wait_until
from pool_checks import restore_fixture
from scenario_fixture import start_members

FILES = {"data": b"1"}


def list_rows(cluster, member, *arguments):
    output = cluster.run_cli("tables", "--server", member.url, *arguments).stdout
    return [line.split() for line in output.splitlines()]


def test_every_member_lists_the_writers_of_the_pool(cluster):
    old, new, other = (cluster.start_member(name) for name in ("old", "new", "other"))
    for table in "events", "metrics":
        old.client.insert_part(table, "p", FILES)
    [before] = other.client.list_catalog("ev*")
    assert before == blobpool.CatalogTable("events", "shared", ["old"], before.epoch, [], False)
    new.client.promote("old", table="events")
    events, metrics = other.client.list_catalog()
    assert (events.writers, events.pending_moves) == (["new"], [])
    assert events.epoch > before.epoch
    assert list_rows(cluster, other) == [
        ["TABLE", "WRITER", "KIND", "EPOCH", "STATE"],
        ["events", "new", "shared", str(events.epoch), "writable"],
        ["metrics", "old", "shared", str(metrics.epoch), "writable"],
    ]
    result = cluster.run_cli("tables", "--json", "--table", "m*", "--server", other.url)
    assert [table["name"] for table in json.loads(result.stdout)["tables"]] == ["metrics"]


def test_listing_shows_a_pending_move(cluster):
    old, new, other = (cluster.start_member(name) for name in ("old", "new", "other"))
    old.client.insert_part("events", "p", FILES)
    new.client.insert_part("metrics", "p", FILES)
    # Only the first write of the catalog, which records the move, succeeds.
    fault = {"key_prefix": "pool/pool/catalog", "operations": ["put"], "skip_count": 1}
    with ThreadPoolExecutor() as executor:
        with cluster.emulator.inject_fault("throttle", **fault):
            promotion = executor.submit(new.client.promote, "old")
            wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "the last step")
            [events] = other.client.list_catalog("events")
            assert events.pending_moves == [blobpool.TableMove(["old"], "new")]
            assert " ".join(list_rows(cluster, other)[1][4:]) == "moving from old to new"
        assert promotion.result().tables == ["events"]
    assert other.client.list_catalog("events")[0].pending_moves == []


def test_operator_selects_the_writer_of_an_ambiguous_table(start_cluster):
    cluster = start_cluster(initialize=False)
    expected = restore_fixture(cluster, "v2_dropped_replica")
    members = {member.name: member for member in start_members(cluster, expected["follow_rules"])}
    writer = members["writer"]
    assert list_rows(cluster, writer, "--table", "dropped")[1][4:] == ["ambiguous"]
    with pytest.raises(blobpool.ConflictError, match="select its writer"):
        writer.client.insert_part("dropped", "new", FILES)
    result = cluster.run_cli("select-writer", "dropped", "--server", writer.url)
    assert result.stdout == "writer now writes dropped\n"
    assert writer.client.select_writer("dropped") == blobpool.WriterSelection("writer", False)
    writer.client.insert_part("dropped", "new", FILES)
    assert not members["spare"].client.list_catalog("dropped")[0].is_ambiguous


def test_selection_takes_no_table_from_its_writer(cluster):
    writer, other = (cluster.start_member(name) for name in ("writer", "other"))
    writer.client.insert_part("events", "p", FILES)
    with pytest.raises(blobpool.ConflictError, match="not ambiguous"):
        other.client.select_writer("events")
    assert other.client.list_catalog()[0].writers == ["writer"]


def test_read_only_member_creates_no_table(cluster):
    reader = cluster.start_member("reader", arguments=["--read-only"])
    with pytest.raises(blobpool.ConflictError, match="--read-only"):
        reader.client.insert_part("events", "p", FILES)
    assert reader.client.list_catalog() == []


def test_read_only_cannot_be_combined_with_failover(cluster, tmp_path):
    result = cluster.run_cli(
        *("serve", "--check", "--member", "reader", "--state-directory", str(tmp_path)),
        *(*cluster.pool_arguments, "--read-only", "--failover-for", "writer"),
        check=False,
    )
    assert result.returncode != 0
    assert "--read-only refuses the tables that --failover-for would take" in result.stderr


def test_restore_of_followed_tables_is_refused_with_an_alternative(cluster):
    member = cluster.start_member("writer")
    member.client.insert_part("events", "p", FILES)
    member.client.create_snapshot("saved")
    member.client.drop_part("events", "p")
    with pytest.raises(blobpool.InvalidArgumentError, match="promote this member first"):
        member.client.restore_snapshot("saved", include_followed=True)
    command = ("snapshot", "restore", "saved", "--yes", "--include-followed")
    result = cluster.run_cli(*command, "--server", member.url, check=False)
    assert result.returncode != 0
    assert "promote this member first, or use --to-table" in result.stderr
    assert member.client.list_parts("events") == []
