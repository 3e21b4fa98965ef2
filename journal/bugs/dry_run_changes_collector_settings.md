# `gc --dry-run pause` pauses the collector

Severity: other. Status: fixed.

- **Found by:** a model-run review of the command line.
- **Symptom:** With `--pool`, the subcommands `pause`, `resume`, `grace` and `limit` ignore a preceding `--dry-run`, and apply their change.
- **Cause:** The flag belongs to `gc`, whose subcommands do not read it.
- **Fix:** A subcommand refuses it.
- **Cost:** None.
- **Test:** `tests/system/regressions/python_client/test_client_arguments.py::test_dry_run_of_a_collector_subcommand_is_refused`
