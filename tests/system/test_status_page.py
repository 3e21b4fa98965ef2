"""The status page, and other pages' requests to a member, in Chromium."""

import json

import pytest

from browser import Browser
from harness import BLOB_PREFIX, BUCKET, make_part_files, wait_until
from pool_checks import wait_for_parts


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
    assert browser.evaluate_script("document.querySelectorAll('figure svg').length") == 10
    assert not browser.evaluate_script("/NaN|undefined|Invalid/.test(document.body.innerHTML)")

    reader.kill()
    browser.wait_for_text("#state", "unreachable")
    browser.wait_for_text("#health", "does not answer; this page is")
    browser.wait_for_value(
        "document.querySelector('#health').innerText.match(/(\\d+) s old/)[1] > 3"
    )
    reader.start()
    browser.wait_for_text("#state", "live")
    browser.wait_for_value("document.querySelector('svg').querySelectorAll('polyline').length > 1")


def get_first_line(cluster, member):
    return cluster.run_cli("status", "--server", member.url).stdout.splitlines()[0]


def test_first_screen_names_dead_and_lagging_members(start_cluster, browser):
    cluster = start_cluster(lease_ttl="5s")
    (writer,), (dead, stopped, lagging) = cluster.start_fleet(1, 3)
    browser.call_method(
        "Emulation.setDeviceMetricsOverride",
        width=390,
        height=700,
        deviceScaleFactor=1,
        mobile=False,
    )
    browser.open_page(writer.url)
    browser.wait_for_text("#health", "The pool is healthy")
    wait_until(lambda: get_first_line(cluster, writer) == "the pool is healthy", "status agrees")

    stopped.terminate()
    dead.kill()
    browser.wait_for_text("#health", "reader-0 is dead")

    def is_fenced():
        return writer.client.request_json("GET", "/v1/members")["members"][0]["state"] == "fenced"

    wait_until(lambda: writer.client.collect_garbage() and is_fenced(), "reader-0 is fenced")
    members = writer.client.request_json("GET", "/v1/health")["members"]
    assert [member["is_dead"] for member in members] == [True, False, False, False]
    assert get_first_line(cluster, writer).startswith("the pool is unhealthy: ")
    browser.wait_for_text("#members", "stopped")

    # Without the source's process and its head, a follower cannot know that it is current.
    source = cluster.start_member("source")
    source.client.insert_part("t", "p", make_part_files("p"))
    cluster.run_cli("follow", "add", "source", "--server", lagging.url)
    wait_for_parts(lagging, {("t", "p")})  # One that has never caught up is unhealthy.
    source_id = writer.client.request_json("GET", "/v1/members")["members"][3]["namespace_id"]
    with cluster.emulator.inject_fault(
        "throttle", access_key=lagging.access_key, key_prefix=f"pool/heads/{source_id}"
    ):
        source.terminate()
        browser.wait_for_text("#health", "behind source")
        browser.wait_for_value(
            "parseFloat(document.querySelector('#members').rows[3].cells[2].innerText) > 5"
        )
        assert browser.evaluate_script("document.documentElement.scrollWidth") <= 390
        assert browser.evaluate_script("document.querySelector('#health').offsetTop") < 200
        assert browser.evaluate_script("document.querySelector('#pool').offsetTop") < 600
        browser.wait_for_text("#members", "degraded")


def test_page_lists_tables_as_text_and_names_the_stale_server(fleet, browser):
    writer, reader = fleet.start_servers({"writer": [], "reader": ["writer"]})
    observer = fleet.cluster.start_member("observer")
    markup = '<img src=x onerror="alert(1)">&amp;'
    for name in [markup, *(f"api{index:02}" for index in range(20))]:
        observer.client.insert_part(name, "p", {"f": b"123"})
    writer.run_query("CREATE TABLE z ORDER BY id AS SELECT 1 AS id")
    rows = "[...document.querySelector('#tables').rows].slice(1)"

    def search_tables(text):
        browser.evaluate_script(
            f"search.value = {json.dumps(text)}; search.dispatchEvent(new Event('input'))"
        )

    browser.open_page(observer.url)
    browser.wait_for_text("#tables-summary", "15 of 22 tables")
    browser.wait_for_text("#tables", markup)
    browser.wait_for_value("/\\$[1-9]/.test(document.querySelector('#bill').innerText)")
    browser.evaluate_script("document.querySelector('#more-tables').click()")
    browser.wait_for_value(f"{rows}.length == 22")
    search_tables(')">&amp')
    browser.wait_for_text("#tables-summary", "1 matching table")
    assert browser.evaluate_script(f"{rows}.map((row) => row.cells[0].innerText)") == [markup]
    assert browser.evaluate_script("document.images.length") == 0

    search_tables("")
    wait_until(lambda: reader.fetch_value("EXISTS TABLE z"), "the reader has the table")
    reader.kill()
    browser.wait_for_value(
        f"/^default.z\\s+unavailable\\s+writer\\s.*0 of 1.*reader: ClickHouse does not answer/s"
        f".test({rows}[0]?.innerText)"
    )
    browser.wait_for_text("#members", "1 unavailable")


def test_page_shows_an_outage_and_the_age_of_its_data(cluster, member, browser):
    browser.open_page(member.url)
    browser.wait_for_text("#health", "The pool is healthy")
    with cluster.emulator.refuse_connections():
        browser.wait_for_text("#health", "the store is unavailable for writer")
        browser.wait_for_text("#members-age", "as of")
        browser.wait_for_value("document.querySelector('#tables-age').innerText")
        assert browser.evaluate_script("document.querySelector('#state').innerText") != "live"
        browser.wait_for_value("/failed [1-9]/.test(document.querySelector('#charts').innerText)")
    browser.wait_for_text("#health", "The pool is healthy")


def test_page_agrees_with_du_and_shows_conflicts_and_failed_rounds(cluster, browser):
    (writer,), readers = cluster.start_fleet(1, 3)
    position = writer.client.insert_part("events", "p", make_part_files("du", size=2**20)).position
    for reader in readers:
        reader.client.list_parts("events", min_position=position)
    browser.open_page(readers[0].url)
    browser.wait_for_text("#usage", "Deduplication 4×")

    cluster.start_member("other").client.insert_part("events", "p", {"a": b"other"})
    cluster.run_cli("follow", "add", "other", "--server", readers[1].url)
    browser.wait_for_text("#health", "reader-1 has name conflicts")

    for key in cluster.store.list_objects(BLOB_PREFIX):
        cluster.store.make_s3_client().delete_object(Bucket=BUCKET, Key=key)
    cluster.run_cli("gc", "--full", "--server", writer.url, check=False)
    browser.wait_for_text("#health", "the collector's last round failed")


def test_refreshes_keep_the_focus_and_show_a_failed_measurement(cluster, member, browser):
    browser.open_page(member.url)
    browser.wait_for_text("#usage", "measured just now")
    text = browser.evaluate_script(
        "document.querySelector('#members a').focus(); document.querySelector('#members').innerText"
    )
    browser.wait_for_value(f"document.querySelector('#members').innerText != {json.dumps(text)}")
    assert browser.evaluate_script("document.activeElement.tagName") == "A"

    with cluster.emulator.refuse_connections():
        browser.evaluate_script("measure.focus(); measure.click()")
        browser.wait_for_text("#usage-error", "The measurement failed: ")
    assert browser.evaluate_script("document.activeElement.id") == "measure"


def test_page_stays_healthy_after_its_tab_was_hidden(member, browser):
    browser.open_page(member.url)
    browser.wait_for_text("#health", "The pool is healthy")
    severities = browser.evaluate_script("""(async () => {
        const severities = new Set();
        const observe = async (isHidden) => {
            Object.defineProperty(document, "hidden", {value: isHidden, configurable: true});
            document.dispatchEvent(new Event("visibilitychange"));
            for (let index = 0; index < 100; ++index) {
                await new Promise((resolve) => setTimeout(resolve, 10));
                severities.add(document.querySelector("#health").dataset.severity);
            }
        };
        await observe(true);
        const getTime = Date.now;
        Date.now = () => getTime() + 600_000;
        await observe(true);
        await observe(false);
        return [...severities];
    })()""")
    assert severities == ["healthy"]


def test_page_asks_for_a_token(cluster, browser):
    tokens = {"BLOBPOOL_TOKEN": "full", "BLOBPOOL_READ_ONLY_TOKEN": "read-only"}
    member = cluster.start_member("writer", environment=tokens)

    def submit_token(token):
        browser.evaluate_script(
            f"document.querySelector('#token').value = '{token}';"
            "document.querySelector('#login button').click()"
        )

    browser.open_page(member.url)
    browser.wait_for_text("#login", "requires a token")
    submit_token("wrong")
    browser.wait_for_text("#error", "not valid")
    for token, code in [("\u201cread-only\u201d", "U+201C"), ("read\u200b-only", "U+200B")]:
        submit_token(token)
        browser.wait_for_text("#error", code)
    submit_token("read-only")
    browser.wait_for_text("#members", "writer")
    browser.evaluate_script("document.querySelector('#sign-out').click()")
    browser.open_page(member.url)
    browser.wait_for_text("#login", "requires a token")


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
