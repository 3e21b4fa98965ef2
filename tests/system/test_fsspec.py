"""blobpool:// under fsspec's own suite, its caches, and the engines that use fsspec."""

import shutil
from datetime import datetime, timedelta, timezone

import duckdb
import fsspec
import pandas
import polars
import pytest
from fsspec.tests import abstract

from blobpool.filesystem import BlobpoolFileSystem
from harness import Cluster, wait_until
from harness.s3_endpoint import S3Endpoint

# An installed wheel does this by its entry point.
fsspec.register_implementation("blobpool", BlobpoolFileSystem, clobber=True)


@pytest.fixture(scope="module")
def writer(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.start_member("writer", gateway=True)


def make_scenario_fixture(name):
    """The file system is read-only, so the scenario is built locally and inserted as a part."""

    @pytest.fixture
    def insert_scenario(self, writer, local_fs, local_join, fs_path, tmp_path):
        directory = getattr(self, name)(local_fs, local_join, str(tmp_path / "scenario"))
        writer.client.insert_part(fs_path, "source", tmp_path / directory)
        shutil.rmtree(tmp_path / "scenario")
        yield f"{fs_path}/source"
        writer.client.drop_part(fs_path, "source")

    return insert_scenario


class TestAbstractGet(abstract.AbstractGetTests, abstract.AbstractFixtures):
    fs_bulk_operations_scenario_0 = make_scenario_fixture("_bulk_operations_scenario_0")
    fs_glob_edge_cases_files = make_scenario_fixture("_glob_edge_cases_files")
    fs_dir_and_file_with_same_name_prefix = make_scenario_fixture(
        "_dir_and_file_with_same_name_prefix"
    )
    fs_10_files_with_hashed_names = make_scenario_fixture("_10_files_with_hashed_names")

    @pytest.fixture
    def fs(self, writer):
        return BlobpoolFileSystem(writer.url)

    @pytest.fixture
    def fs_path(self):
        return "abstract"

    @pytest.fixture
    def supports_empty_directories(self):
        return False

    def test_get_directory_recursive(
        self, writer, fs_join, fs_path, local_fs, local_join, local_target
    ):
        """This test creates its source through the file system."""
        fs = BlobpoolFileSystem(writer.url, skip_instance_cache=True)
        fs.mkdir = fs.touch = lambda _: writer.client.insert_part(fs_path, "src", {"file": b""})
        super().test_get_directory_recursive(
            fs, fs_join, fs_path, local_fs, local_join, local_target
        )


def test_every_write_is_refused(writer):
    writer.client.insert_part("fixed", "p", {"a": b"1"})
    file_system = BlobpoolFileSystem(writer.url)
    for method in ["mkdir", "makedirs", "rmdir", "rm", "touch"]:
        with pytest.raises(OSError, match="insert_part"):
            getattr(file_system, method)("fixed/p/a")


@pytest.mark.parametrize("prefix", ["", "/", "blobpool://", "blobpool:///"])
def test_leading_slash_selects_the_same_paths(writer, prefix):
    writer.client.insert_part("slash", "p", {"a.bin": b"1", "b.txt": b"2"})
    file_system = BlobpoolFileSystem(writer.url)
    assert file_system.glob(f"{prefix}slash/*/*.bin") == ["slash/p/a.bin"]
    assert file_system.glob(f"{prefix}sla*") == ["slash"]
    assert file_system.cat(f"{prefix}slash/p/*.txt") == {"slash/p/b.txt": b"2"}
    assert file_system.cat(f"{prefix}slash/p/b.txt") == b"2"
    assert file_system.find(f"{prefix}slash/p/a.bin") == ["slash/p/a.bin"]


def test_engines_read_blobpool_urls(writer, monkeypatch):
    rows = pandas.DataFrame({"id": range(100)})
    for part in ["a", "b"]:
        writer.client.insert_part("events", part, {"data.parquet": rows.to_parquet()})
    writer.client.insert_part("text", "p", {"data.csv": rows.to_csv(index=False).encode()})
    options = {"storage_options": {"server": writer.url}}

    assert pandas.read_parquet("blobpool://events", **options)["id"].sum() == 9900
    assert pandas.read_csv("blobpool://text/p/data.csv", **options).equals(rows)
    assert polars.read_csv("blobpool://text/p/data.csv", **options)["id"].sum() == 4950
    with fsspec.open("blobpool://events/a/data.parquet", server=writer.url) as file:
        assert polars.read_parquet(file)["id"].sum() == 4950

    monkeypatch.setenv("BLOBPOOL_SERVER", writer.url)
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.register_filesystem(fsspec.filesystem("blobpool", skip_instance_cache=True))
    query = "SELECT sum(id) FROM read_parquet('blobpool://events/*/data.parquet')"
    assert connection.sql(query).fetchall() == [(9900,)]
    files = {"data.parquet": (rows + 1).to_parquet()}
    writer.client.insert_part("events", "a", files, replace=["a"])
    assert connection.sql(query).fetchall() == [(10000,)]


def test_caches_and_synchronization_notice_a_replaced_part(writer, tmp_path):
    gateway = S3Endpoint.from_gateway(writer)
    file_system = BlobpoolFileSystem(writer.url)
    cache = fsspec.filesystem(
        "filecache", fs=file_system, cache_storage=str(tmp_path / "cache"), check_files=True
    )

    def read_copies():
        gateway.run_s5cmd("sync", "s3://replaced/*", f"{tmp_path}/copy/")
        return cache.cat("replaced/p/data"), (tmp_path / "copy/p/data").read_bytes()

    writer.client.insert_part("replaced", "p", {"data": b"old"})
    assert read_copies() == (b"old", b"old")

    next_second = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(seconds=1)
    wait_until(lambda: datetime.now(timezone.utc) >= next_second, "Last-Modified can differ")
    writer.client.insert_part("replaced", "p", {"data": b"new"}, replace=["p"])
    assert read_copies() == (b"new", b"new")
    head = gateway.make_client().head_object(Bucket="replaced", Key="p/data")
    assert head["LastModified"] == file_system.modified("replaced/p/data") >= next_second
