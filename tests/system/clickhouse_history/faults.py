"""Each fault takes a Run, and returns when every server has recovered."""

import functools
import time

from clickhouse_checks import wait_for_rows
from harness import wait_until

# Longer than the lease, so that the collector passes the member.
LONG_PAUSE_SECONDS = 14


def restart_member(run, role, empty_disk=False):
    server = getattr(run, role)
    with run.disrupt_servers(server):
        server.member.kill()
        # ClickHouse runs on a dead mount for a while.
        time.sleep(run.generator.uniform(0, 0.3))
        server.restart_with_member(empty_disk=empty_disk)


def restart_clickhouse(run, role):
    server = getattr(run, role)
    with run.disrupt_servers(server):
        server.restart()


def pause_reader(run, is_member):
    process = run.reader.member if is_member else run.reader
    process.pause()
    time.sleep(LONG_PAUSE_SECONDS if is_member else run.generator.uniform(1, 5))
    process.resume()


def throttle_store(run):
    probability = run.generator.choice([0.8, 1])
    run.writer.run_query("CREATE TABLE IF NOT EXISTS d.probe (id UInt8) ORDER BY id")
    with run.disrupt_servers(run.writer):
        with run.fleet.cluster.emulator.inject_fault("throttle", probability=probability):
            time.sleep(run.storm_seconds)
        wait_for_rows(run.writer, "INSERT INTO d.probe VALUES (1)", [])


def promote_standby(run, is_writer_killed):
    old, new = run.writer, run.standby
    with run.disrupt_servers(old, new):
        if is_writer_killed:
            old.member.kill()
        run.fleet.cluster.run_cli("promote", "--from", old.name, "--server", new.member.url)
        new.restart()
        run.writer, run.standby = new, old
        if is_writer_killed:
            old.restart_with_member()
        query = "SELECT count() FROM system.tables WHERE storage_policy = 'blobpool'"
        wait_until(lambda: old.fetch_value(query) == 0, f"{old} follows {new}")


FAULTS = {
    "kill_writer_member": functools.partial(restart_member, role="writer"),
    "kill_writer_clickhouse": functools.partial(restart_clickhouse, role="writer"),
    "lose_writer_disk": functools.partial(restart_member, role="writer", empty_disk=True),
    "kill_reader_member": functools.partial(restart_member, role="reader"),
    "kill_reader_clickhouse": functools.partial(restart_clickhouse, role="reader"),
    "pause_reader_member": functools.partial(pause_reader, is_member=True),
    "pause_reader_clickhouse": functools.partial(pause_reader, is_member=False),
    "storm": throttle_store,
    "promote_from_live_writer": functools.partial(promote_standby, is_writer_killed=False),
    "promote_from_dead_writer": functools.partial(promote_standby, is_writer_killed=True),
}
