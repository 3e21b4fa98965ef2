"""The agent recognizes an exception that ClickHouse sends after status 200."""

from harness import wait_until
from stub_server import run_stub_server


def test_exception_header_fails_a_reply_with_status_200(cluster, tmp_path):
    targets = []

    def handle_request(handler):
        handler.read_body()
        targets.append(handler.path)
        # The reply of a server with send_progress_in_http_headers.
        handler.send_reply(200, b"memory limit exceeded", {"X-ClickHouse-Exception-Code": 241})

    with run_stub_server(handle_request) as url:
        member = cluster.start_member(
            "db1", arguments=["--mount", str(tmp_path / "mount"), "--clickhouse-url", url]
        )
        wait_until(lambda: "clickhouse_check_failed" in member.read_log(), "the agent has a reply")
        assert "exception_code=241" in member.read_log()
        member.terminate()
    assert all("wait_end_of_query=1" in target for target in targets)
