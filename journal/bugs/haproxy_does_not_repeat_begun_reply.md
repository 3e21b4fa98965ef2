# HAProxy does not repeat a query whose reader stops between the headers and the body of its reply

Severity: other. Status: fixed.

- **Found by:** an intermittent failure of `test_no_query_through_haproxy_fails_when_a_reader_is_lost` in CI, and then in 9 of 48 runs under load.
- **Symptom:** The client gets status 200 and a broken connection.
- **Cause:** ClickHouse sends the headers and the body separately. HAProxy passes the headers on at once, and repeats no request after them.
- **Fix:** Each server's own section holds a reply until it is complete or fills a buffer, and replaces it by 502 if the server has been marked down meanwhile.
  That test then passed 64 of 64 runs. `wait-for-body` alone failed 10 of 64, because it passes on an interrupted reply too.
- **Cost:** A slowly streamed reply arrives only after its first 320 KiB. A larger reply, or one whose server is killed before a check notices, still ends with a broken connection.
- **Test:** `tests/system/regressions/sql_endpoint/test_haproxy_retries.py::test_query_is_repeated_if_its_reader_stops_after_the_headers`
