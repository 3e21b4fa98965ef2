"""Fixtures that start clusters, and attach their logs to the report of a failed test."""

import os
import shutil
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import Cluster, make_environment
from harness.s3_endpoint import S3Endpoint

# Short enough that takeover and collection take seconds, long enough for a loaded machine.
TEST_POOL_SETTINGS = {"lease_ttl": "10s", "gc_grace": "1s"}

CLUSTERS_KEY = pytest.StashKey[list[Cluster]]()


def pytest_configure():
    """Keeps S3 clients in this process from the user's credentials, and puts minio etc. in PATH."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    environment = make_environment({"PATH": path})
    os.environ.clear()
    os.environ.update(environment)


def pytest_collection_modifyitems(items):
    """Starts the long tests first. A worker takes two tests at a time, so they alternate."""
    long_items = [item for item in items if item.get_closest_marker("fleet")]
    for index, item in enumerate(long_items):
        items.remove(item)
        items.insert(2 * index, item)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    # After the teardown, pytest has removed the logs if the test itself passed.
    if report.failed and report.when != "teardown":
        for cluster in item.stash.get(CLUSTERS_KEY, []):
            report.sections.append(("cluster logs", cluster.format_logs()))
    return report


@pytest.fixture
def start_cluster(request, tmp_path):
    """A function that takes the options of Cluster, and returns a started one with no members."""
    clusters = request.node.stash.setdefault(CLUSTERS_KEY, [])
    with ExitStack() as stack:

        def start(**options):
            directory = tmp_path / f"cluster-{len(clusters)}"
            clusters.append(Cluster(directory, **(TEST_POOL_SETTINGS | options)))
            return stack.enter_context(clusters[-1])

        yield start


@pytest.fixture
def cluster(start_cluster):
    """An initialized pool on the emulator."""
    return start_cluster()


@pytest.fixture(params=["emulator", "minio"])
def any_store_cluster(request, start_cluster):
    """An initialized pool on each store in turn."""
    return start_cluster(store=request.param)


@pytest.fixture
def emulator(start_cluster):
    """An emulator with an empty bucket."""
    return start_cluster(initialize=False).emulator


@pytest.fixture
def member(cluster):
    """A live member of `cluster`."""
    return cluster.start_member("writer")


@pytest.fixture(scope="session")
def require_tool():
    """A function that returns the path of a program or file that conda-forge does not provide.

    If it is absent the test is skipped, except in CI, where it fails.
    """

    def find(name):
        path = name if isinstance(name, Path) and name.exists() else shutil.which(name)
        if not path:
            report = pytest.fail if os.environ.get("CI") else pytest.skip
            report(f"{name} is not installed; see CONTRIBUTING.md")
        return Path(path)

    return find


@pytest.fixture(params=["emulator", "gateway"])
def s3_endpoint(request, start_cluster):
    """Each S3 server of the project in turn, with the empty bucket BUCKET."""
    if request.param == "emulator":
        return S3Endpoint.from_store(start_cluster(initialize=False).store)
    return S3Endpoint.from_gateway(start_cluster().start_member("writer", gateway=True))
