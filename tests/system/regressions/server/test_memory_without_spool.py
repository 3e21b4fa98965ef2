"""A member stays within its memory limit while it cannot write spool files."""

import json
from contextlib import ExitStack, suppress

import pytest

from harness import map_in_parallel, wait_until
from harness.process import get_peak_memory_mib
from harness.slow_clients import SlowClientFactory
from known_bugs import xfail_known_bug, xfail_known_race
from raw_api import send_request

pytestmark = pytest.mark.exhausting

MEMORY_LIMIT_MIB = 256


@pytest.fixture
def member(cluster):
    """A member whose state directory has been replaced by a regular file."""
    arguments = [f"--memory-limit={MEMORY_LIMIT_MIB}MiB", "--threads=4"]
    member = cluster.start_member("writer", gateway=True, arguments=arguments)
    member.state_directory.rename(member.state_directory.with_name("removed"))
    member.state_directory.touch()
    return member


def test_documents_are_parsed_within_the_limit(member):
    name = "n" * 20
    rename = {"op": "rename", "table": name, "part": name, "to_table": name, "to_part": name}
    body = json.dumps({"operations": [rename] * 99_999 + [{}]}).encode()

    def stays_within_limit():
        statuses = map_in_parallel(
            lambda _: send_request(member, "POST", "/v1/transactions", body).status, range(8)
        )
        assert set(statuses) <= {400, 503}
        return get_peak_memory_mib(member) <= MEMORY_LIMIT_MIB

    xfail_known_race("failed_spool_exceeds_memory_limit", stays_within_limit, max_attempt_count=10)


def test_stalled_listings_stay_within_the_limit(member):
    def exceeds_limit():
        return get_peak_memory_mib(member) > MEMORY_LIMIT_MIB

    factory = SlowClientFactory(member)
    has_exceeded_limit = False
    with ExitStack() as stack:
        for index in range(600):
            stack.callback(factory.start_client("api_listing", index).close)
        with suppress(TimeoutError):
            has_exceeded_limit = wait_until(exceeds_limit, "the limit is exceeded", timeout=120)
    with xfail_known_bug("failed_spool_exceeds_memory_limit"):
        assert not has_exceeded_limit
