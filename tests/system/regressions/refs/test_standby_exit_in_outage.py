"""A lease survives an outage that is much shorter than its TTL."""

import time

from harness import wait_until
from known_bugs import xfail_known_race

TAKEOVER_TIMEOUT_SECONDS = 6


def does_lease_survive(start_cluster):
    cluster = start_cluster(lease_ttl="60s")
    holder = cluster.start_member("writer")
    standby = cluster.start_member(
        "writer", state="standby", arguments=["--takeover-timeout", f"{TAKEOVER_TIMEOUT_SECONDS}s"]
    )
    wait_until(lambda: holder.client.get_status().has_successor, "the head names the standby")

    cluster.emulator.add_fault("throttle")
    standby.kill()
    time.sleep(TAKEOVER_TIMEOUT_SECONDS + 2)
    cluster.emulator.clear_faults()

    holder.wait_until_live()
    lapse_count = holder.client.get_status().lease_lapse_count
    # After a late reply, the holder can have removed its successor before the outage.
    return lapse_count == 0


def test_lease_survives_a_short_outage_in_which_the_standby_dies(start_cluster):
    xfail_known_race(
        "standby_exit_in_outage_lapses_lease",
        lambda: does_lease_survive(start_cluster),
        max_attempt_count=6,
    )
