# The agent misreads an exception that ClickHouse sends after status 200

Severity: other. Status: fixed.

- **Found by:** a model-run review of the code.
- **Symptom:** With `send_progress_in_http_headers`, a failed statement counted as a success. A streamed listing that
  failed counted as a lost connection. No harm was provoked.
- **Cause:** The agent checked only the status. It also classified errors by searching their messages, which can quote
  a user's text.
- **Fix:** It sends `wait_end_of_query=1`, and takes the error's code from `X-ClickHouse-Exception-Code`. The message
  is still read where one code has several causes.
- **Cost:** None.
- **Test:** `tests/system/regressions/clickhouse_agent/test_agent_replies.py`
