# `ATTACH TABLE` fails with a parse error while the blob of a mutation's file is unavailable

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of ClickHouse in outages.
- **Symptom:** With an uncached mutation of about 200 KB, the statement fails with `CANNOT_PARSE_INPUT_ASSERTION_FAILED`,
  which looks permanent. It succeeds after the outage, and the mutation is applied.
- **Cause:** Embedded ClickHouse takes the failed read of `mutation_N.txt` for the end of the file.
  [The fix for parts](attach_gives_permanent_error_in_outage.md) covers only the rename of a broken part.
- **Fix:** The open of that file fetches its bytes, and fails in place of the read.
  A truncated file could not have deleted too many rows: on a local disk, ClickHouse refused `DELETE WHERE id > 99990`
  cut after each digit, since the command is in parentheses and must end with a newline.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/clickhouse_disk/test_attach_with_unavailable_mutation.py::test_attach_gets_a_transient_error_if_a_mutation_file_is_unavailable`
