"""Follow rules whose member is a pattern."""

from harness import make_part_files, wait_until
from pool_checks import assert_members_hold, wait_for_parts

FILES = make_part_files("p")


def insert_part(member, table):
    return member.client.insert_part(table, "p", FILES)


def wait_for_tables(member, *tables):
    wait_for_parts(member, {(table, "p") for table in tables})
    assert_members_hold([member], {(table, "p"): FILES for table in tables})


def test_pattern_covers_later_members_and_excludes_the_follower(cluster):
    insert_part(cluster.start_member("other"), "events_other")
    first = cluster.start_member("db1", follow=["db*"])
    reader = cluster.start_member("reader", follow=["db*:events_*"])
    insert_part(first, "events_1")
    second = cluster.start_member("db2")
    insert_part(second, "logs")
    position = insert_part(second, "events_2").position
    assert reader.client.read_part("events_2", "p", min_position=position) == FILES
    wait_for_tables(reader, "events_1", "events_2")
    wait_for_tables(first, "events_1", "events_2", "logs")

    reader.kill()
    insert_part(cluster.start_member("db3"), "events_3")
    second.client.drop_part("events_2", "p")
    reader.restart()
    wait_for_tables(reader, "events_1", "events_3")


def test_pattern_in_the_configuration_file_and_the_follow_command(cluster, tmp_path):
    def change_rules(*arguments):
        cluster.run_cli("follow", *arguments, "--server", reader.url)

    path = tmp_path / "reader.toml"
    path.write_text('follow = ["a*"]\n')
    reader = cluster.start_member("reader", arguments=["--config", str(path)])
    writers = {name: cluster.start_member(name) for name in ("a1", "b1", "c1")}
    for name, writer in writers.items():
        insert_part(writer, name)
    wait_for_tables(reader, "a1")
    change_rules("add", "b?")
    wait_for_tables(reader, "a1", "b1")
    change_rules("remove", "a*")
    insert_part(writers["a1"], "after_remove")
    change_rules("set", "[c-d]1")
    insert_part(writers["b1"], "after_set")
    wait_for_tables(reader, "a1", "b1", "c1")


def test_pattern_follows_a_promotion_to_a_member_outside_it(cluster):
    writer, standby = cluster.start_member("db1"), cluster.start_member("standby")
    reader = cluster.start_member("reader", follow=["db*"])
    insert_part(writer, "before")
    cluster.run_cli("promote", "--from", "db1", "--server", standby.url)
    insert_part(standby, "after")
    wait_for_tables(reader, "before", "after")


def test_unmatched_pattern_and_dropped_source_cause_no_requests(start_cluster):
    def count_reads(name):
        statistics = cluster.emulator.get_statistics("pool/pool/")
        return statistics["by_access_key"][name]["requests"]["GET"]

    cluster = start_cluster(gc_grace="60s")
    writer = cluster.start_member("db1")
    reader = cluster.start_member("reader", follow=["db*", "none*"], arguments=["--no-gc"])
    cluster.start_member("idle", arguments=["--no-gc"])
    insert_part(writer, "events")
    wait_for_tables(reader, "events")
    writer.terminate()
    cluster.run_cli("member", "drop", "db1", "--discard-tables", *cluster.pool_arguments)

    reader_count, idle_count = count_reads("reader"), count_reads("idle")
    wait_until(lambda: count_reads("idle") >= idle_count + 4, "four polls of the pool's state")
    assert count_reads("reader") - reader_count <= count_reads("idle") - idle_count + 2
    assert not reader.poll_status().unknown_sources
