"""The read-only disks of followed tables."""

import pytest

from mount_support import get_metric

pytestmark = pytest.mark.fleet

VIEW_DISK_COUNT = 256


def test_table_load_needs_no_lookup_for_each_view_disk(fleet):
    [writer] = fleet.start_servers({"writer": []})
    writer.run_query("CREATE TABLE default.first (id UInt8) ORDER BY id")
    initial_count = get_metric(writer.member, "mount_calls_total", call="lookup")
    writer.run_query(
        "CREATE TABLE default.second UUID '12345678-0000-4000-8000-000000000001'"
        " (id UInt8) ORDER BY id"
    )
    final_count = get_metric(writer.member, "mount_calls_total", call="lookup")
    assert 0 < final_count - initial_count < VIEW_DISK_COUNT
