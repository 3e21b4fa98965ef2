# A dropped private ref named `.clickhouse` crashes the member

Severity: crash. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A dropped private ref named `.clickhouse` crashes the member.
- **Cause:** The ref replaced the reserved directory, and its drop removed that.
- **Fix:** The feed neither replaces nor removes a reserved directory.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_root_entries.py::test_ref_with_a_reserved_name_does_not_replace_that_directory`
