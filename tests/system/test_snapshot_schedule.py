"""Scheduled snapshots, across restarts, takeovers and outages."""

from harness import wait_until

SCHEDULE = ["--snapshot-interval", "1s", "--snapshot-retention", "3s"]
FILES = {"a": b"1"}


def list_scheduled_names(member):
    return [
        entry.name for entry in member.client.list_snapshots() if entry.name.startswith(".auto-")
    ]


def has_snapshot_problem(member):
    problems = member.client.request_json("GET", "/v1/status")["problems"]
    return any("scheduled snapshot of writer failed" in problem["message"] for problem in problems)


def test_standby_continues_the_schedule_and_keeps_a_manual_snapshot(cluster, tmp_path):
    holder = cluster.start_member("writer", arguments=SCHEDULE)
    path = tmp_path / "standby.toml"
    path.write_text('snapshot-interval = "1s"\nsnapshot-retention = "3s"\n')
    standby = cluster.start_member("writer", arguments=["--config", str(path)], state="standby")
    holder.client.insert_part("t", "p", FILES)
    holder.client.create_snapshot("manual")
    newest_name = wait_until(lambda: list_scheduled_names(holder), "a scheduled snapshot")[-1]

    assert holder.terminate() == 0

    wait_until(lambda: list_scheduled_names(standby)[0] > newest_name, "the snapshot's expiry")
    assert standby.client.read_part("t", "p", snapshot="manual") == FILES


def test_scheduled_snapshot_restores_a_table_after_the_loss_of_the_disk(cluster):
    member = cluster.start_member(
        "writer", arguments=["--snapshot-interval", "1s", "--snapshot-retention", "24h"]
    )
    member.client.insert_part("t", "p", FILES)
    name = wait_until(lambda: list_scheduled_names(member), "a scheduled snapshot")[0]
    member.client.drop_part("t", "p")
    member.restart(empty_disk=True)
    member.client.restore_snapshot(name, table="t")
    assert member.client.read_part("t", "p") == FILES


def test_failure_is_a_status_problem_until_the_next_success(cluster):
    member = cluster.start_member("writer", arguments=SCHEDULE)
    member.client.insert_part("t", "p", FILES)
    with cluster.emulator.inject_fault("error", status=500):
        wait_until(lambda: has_snapshot_problem(member), "the problem")
    wait_until(lambda: not has_snapshot_problem(member), "a successful snapshot")
