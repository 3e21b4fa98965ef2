"""pyarrow, Polars and DuckDB query Parquet parts on a replica, through its gateway or fsspec."""

import io

import duckdb
import polars
import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest

from blobpool.filesystem import BlobpoolFileSystem
from harness import GATEWAY_ACCESS_KEY, GATEWAY_SECRET_KEY
from pool_checks import wait_for_parts

ROW_COUNT = 300_000
MIN_SELECTED_ID = 150_000
EXPECTED_SUM = sum(3 * row_id for row_id in range(MIN_SELECTED_ID, ROW_COUNT))


def make_rows(first_id, end_id):
    return pa.table({"id": range(first_id, end_id), "value": range(3 * first_id, 3 * end_id, 3)})


def make_parquet_part(first_id, end_id):
    buffer = io.BytesIO()
    pyarrow.parquet.write_table(make_rows(first_id, end_id), buffer, row_group_size=20_000)
    return {"data.parquet": buffer.getvalue()}


def make_file_system(member):
    return pyarrow.fs.S3FileSystem(
        endpoint_override=member.gateway_url,
        access_key=GATEWAY_ACCESS_KEY,
        secret_key=GATEWAY_SECRET_KEY,
        region="us-east-1",
        allow_bucket_creation=True,
    )


def sum_selected_values(rows):
    selected = rows.filter(polars.col("id") >= MIN_SELECTED_ID)
    return selected.select(polars.col("value").sum()).collect().item()


@pytest.fixture
def replica(cluster):
    """A follower whose table `events` has one inserted and one merged part."""
    writer = cluster.start_member("writer").client
    follower = cluster.start_member("follower", follow=["writer"], gateway=True)
    for name, first_id in [("a", 0), ("b", 100_000), ("c", 200_000)]:
        writer.insert_part("events", name, make_parquet_part(first_id, first_id + 100_000))
    writer.insert_part("events", "ab", make_parquet_part(0, 200_000), replace=["a", "b"])
    wait_for_parts(follower, [("events", "ab"), ("events", "c")])
    return follower


@pytest.mark.parametrize("interface", ["gateway", "fsspec"])
def test_engines_query_a_replica_through_pyarrow(replica, interface):
    file_system = (
        make_file_system(replica) if interface == "gateway" else BlobpoolFileSystem(replica.url)
    )
    dataset = pyarrow.dataset.dataset("events", filesystem=file_system)
    assert dataset.to_table().sort_by("id") == make_rows(0, ROW_COUNT)

    assert sum_selected_values(polars.scan_pyarrow_dataset(dataset)) == EXPECTED_SUM

    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.register("events", dataset)
    query = f"SELECT sum(value) FROM events WHERE id >= {MIN_SELECTED_ID}"
    assert connection.sql(query).fetchall() == [(EXPECTED_SUM,)]


def test_polars_queries_a_replica_with_its_own_s3_client(replica):
    options = {
        "aws_endpoint_url": replica.gateway_url,
        "aws_access_key_id": GATEWAY_ACCESS_KEY,
        "aws_secret_access_key": GATEWAY_SECRET_KEY,
        "aws_region": "us-east-1",
        "aws_allow_http": "true",
    }
    rows = polars.scan_parquet(
        "s3://events/*/data.parquet", storage_options=options, credential_provider=None
    )
    assert sum_selected_values(rows) == EXPECTED_SUM


def test_pyarrow_writes_a_dataset(cluster):
    file_system = make_file_system(cluster.start_member("writer", gateway=True))
    rows = make_rows(0, ROW_COUNT)
    options = {"format": "parquet", "max_rows_per_file": 100_000, "max_rows_per_group": 100_000}
    pyarrow.dataset.write_dataset(rows, "events/day", filesystem=file_system, **options)
    assert (
        pyarrow.dataset.dataset("events/day", filesystem=file_system).to_table().sort_by("id")
        == rows
    )
