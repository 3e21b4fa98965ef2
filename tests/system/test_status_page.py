"""The status page, and other pages' requests to a member, in Chromium."""

import pytest

from browser import Browser
from harness import make_part_files


@pytest.fixture
def browser(require_tool, tmp_path):
    with Browser(require_tool("chromium"), tmp_path / "profile") as opened:
        yield opened
        assert opened.errors == []


def test_page_shows_the_pool_and_follows_its_changes(cluster, member, browser):
    name = "<b>reader</b>"
    reader = cluster.create_member("reader", follow=["writer"])
    reader.command = [name if argument == "reader" else argument for argument in reader.command]
    reader.restart()
    member.client.collect_garbage()

    browser.open_page(reader.url)
    browser.wait_for_text("#member", name)
    browser.wait_for_text("#state", "live")
    browser.wait_for_text("#members", "writer")
    browser.wait_for_text("#members", name)
    browser.wait_for_text("#sources", "peer connection")
    browser.wait_for_text("#rounds", "blobs")

    member.client.insert_part("events", "p1", make_part_files("page", size=3 * 2**20))
    browser.wait_for_text("#summary", "3 MiB")
    browser.wait_for_value("document.querySelector('polyline')?.points.length > 3")
    assert browser.evaluate_script("document.querySelectorAll('figure svg').length") == 8
    assert not browser.evaluate_script("/NaN|undefined|Invalid/.test(document.body.innerHTML)")

    reader.kill()
    browser.wait_for_text("#state", "unreachable")
    reader.start()
    browser.wait_for_text("#state", "live")


def test_page_asks_for_a_token(cluster, browser):
    tokens = {"BLOBPOOL_TOKEN": "full", "BLOBPOOL_READ_ONLY_TOKEN": "read-only"}
    member = cluster.start_member("writer", environment=tokens)

    def submit_token(token):
        browser.evaluate_script(
            f"document.querySelector('#token').value = '{token}';"
            "document.querySelector('button').click()"
        )

    browser.open_page(member.url)
    browser.wait_for_text("#login", "requires a token")
    submit_token("wrong")
    browser.wait_for_text("#error", "not valid")
    submit_token("read-only")
    browser.wait_for_text("#members", "writer")


def test_page_of_another_origin_cannot_write(cluster, member, browser):
    member.client.insert_part("events", "p1", {"a": b"1"})
    browser.open_page(f"{cluster.start_member('other').url}/healthz")

    # This request needs no preflight, so it reaches the member.
    reply_type = browser.evaluate_script(f"""
        fetch("{member.url}/v1/transactions", {{
            method: "POST",
            mode: "no-cors",
            body: JSON.stringify({{operations: [{{op: "drop", table: "events", part: "p1"}}]}}),
        }}).then((response) => response.type)
    """)

    assert reply_type == "opaque"
    assert [part.name for part in member.client.list_parts("events")] == ["p1"]
