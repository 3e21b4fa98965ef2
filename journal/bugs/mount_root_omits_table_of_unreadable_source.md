# The mount's root loses tables while a crashed follower's source is unreadable

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A follower's mount listed a new table, and the follower crashed before its own commit. While the source's
  head was throttled, the next mount's root was listed without that table. `GET /v1/tables` was 503, and docs/mount.md
  promises `EAGAIN`.
- **Cause:** For the root, `refresh_node()` passes an empty table to `fetch_progress()`, which then does not call
  `get_catalog_availability()`.
- **Fix:** A listing of the root checks the catalog's availability. Snapshots stay listable.
- **Cost:** That listing waits up to 7 s, and fails with `EAGAIN`.
- **Test:** `tests/system/regressions/filesystem/test_mount_unreadable_source.py::test_root_listing_keeps_table_that_was_shown_before_crash`
