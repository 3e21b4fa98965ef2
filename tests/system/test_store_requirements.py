"""`init` and `serve` refuse a store that ignores the conditions of a PUT."""

import pytest

from harness import POOL_PREFIX, POOL_URL
from store_proxy import run_store_proxy

CONDITION_HEADERS = ["If-Match", "If-None-Match"]


def run_proxy(store_url, removed_header):
    def remove_header(request):
        if removed_header:
            del request.headers[removed_header]

    return run_store_proxy(store_url, remove_header)


def test_init_accepts_the_proxy_when_it_forwards_both_conditions(start_cluster):
    cluster = start_cluster(initialize=False)

    with run_proxy(cluster.store.url, removed_header=None) as url:
        cluster.run_cli("init", "--pool", POOL_URL, "--endpoint", url)

    assert f"{POOL_PREFIX}/pool/config" in cluster.store.list_objects()


@pytest.mark.parametrize("header", CONDITION_HEADERS)
def test_init_refuses_a_store_that_ignores_a_condition(start_cluster, header):
    cluster = start_cluster(initialize=False)

    with run_proxy(cluster.store.url, header) as url:
        for _ in ("empty prefix", "prefix with the objects of the first attempt"):
            result = cluster.run_cli("init", "--pool", POOL_URL, "--endpoint", url, check=False)
            assert result.returncode == 1
            assert header in result.stderr


@pytest.mark.parametrize("header", CONDITION_HEADERS)
def test_serve_refuses_a_store_that_ignores_a_condition(cluster, header):
    with run_proxy(cluster.store.url, header) as url:
        cluster.pool_arguments = ["--pool", POOL_URL, "--endpoint", url]
        member = cluster.create_member("writer")
        member.start()
        assert member.wait_for_exit() == 1

    assert header in member.read_log()
    assert not cluster.store.list_objects(f"{POOL_PREFIX}/heads/")
