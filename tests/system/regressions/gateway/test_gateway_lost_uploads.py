"""An INSERT through the gateway is stored or fails, also if its multipart upload is lost."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from clickhouse_checks import find_error
from clickhouse_outages import HEAD_PREFIX
from harness import BUCKET, wait_until
from harness.clickhouse import CHDB_LIBRARY, ClickHouse
from harness.s3_endpoint import S3Endpoint
from mount_support import get_metric

# 40 MB is above s3_max_single_part_upload_size, and is uploaded in 2 parts.
ROW_COUNT = 5_000_000
UPLOAD_PART_COUNT = 2


def count_uploaded_parts(member):
    labels = {"route": "upload_part", "status": "200"}
    return get_metric(member, "gateway_request_duration_seconds_count", **labels)


@pytest.mark.parametrize(
    ("fault", "is_overwrite"), [("kill", True), ("lapse", True), ("kill", False), ("none", True)]
)
def test_acknowledged_insert_into_an_s3_object_is_stored(
    cluster, require_tool, tmp_path, fault, is_overwrite
):
    require_tool(CHDB_LIBRARY)
    member = cluster.start_member("writer", gateway=True)
    endpoint = S3Endpoint.from_gateway(member)
    table = (
        f"s3('{endpoint.url}/{BUCKET}/report.bin', '{endpoint.access_key}',"
        f" '{endpoint.secret_key}', 'RowBinary', 'id UInt64')"
    )
    insert = f"INSERT INTO FUNCTION {table} SETTINGS s3_truncate_on_insert = 1 SELECT number"
    with ClickHouse(tmp_path / "clickhouse") as server, ThreadPoolExecutor() as executor:
        if is_overwrite:
            server.run_query(f"{insert} FROM numbers(1)")
        # The parts are uploaded, but CompleteMultipartUpload cannot commit.
        with cluster.emulator.inject_fault("throttle", operations=["put"], key_prefix=HEAD_PREFIX):
            reply = executor.submit(find_error, server, f"{insert} FROM numbers({ROW_COUNT})")
            wait_until(
                lambda: reply.done() or count_uploaded_parts(member) >= UPLOAD_PART_COUNT,
                "the parts are uploaded",
            )
            wait_until(lambda: cluster.emulator.get_statistics()["fault_count"], "a refused write")
            if fault == "kill":
                member.kill()
            elif fault == "lapse":
                wait_until(lambda: "lease_lapsed" in member.read_log(), "the lease has lapsed")
        if fault == "kill":
            member.restart()
        error = reply.result()
        member.wait_until_live()
        row_count = None if error else server.fetch_value(f"SELECT count() FROM {table}")
    assert error or row_count == ROW_COUNT
