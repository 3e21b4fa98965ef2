# A `tmp_*` directory that becomes a part overwrites an acknowledged part with its name

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The mount creates `tmp_day/rows`. The API then acknowledges the part `tmp_day`, which the mount hides. After
  an `fsync` of the directory, that part has only `rows`.
- **Cause:** Unlike [`convert_to_part()`](directory_fsync_overwrites_hidden_ref.md), `FileWriter::sync_node()` and
  `TreeCommitter::add_update()` make a staging directory a part without checking `FeedApplier::is_hidden()`.
- **Fix:** An `fsync`, and the rename of a committed file into the directory, fail with `EEXIST`. A timeout or a stop commits it
  under another `tmp_*` name. Each first waits for the API and gateway writes that have locked the name.
- **Cost:** None.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_staging_directory_keeps_a_hidden_part_with_its_name`,
  `tests/unit/filesystem/file_system_test.cc: AbandonedStagingDirectoryKeepsAHiddenPartWithItsName`
