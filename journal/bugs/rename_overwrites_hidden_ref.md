# A `rename` on the mount overwrites an acknowledged object that its target hides

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** The gateway stores `day/` and `day`, so the mount shows an empty directory. The rename of a staging
  directory onto that replaces the object `day`. `RENAME_EXCHANGE` of a file and a directory likewise replaces hidden refs.
- **Cause:** Unlike [`convert_to_part()`](directory_fsync_overwrites_hidden_ref.md), `RenameOperation` does not check
  whether a hidden ref has a name that it writes.
- **Fix:** A rename fails with `EEXIST` if one of its refs would get the name of a hidden ref.
- **Cost:** One lookup per moved ref. Not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_rename_results.py::test_rename_onto_an_empty_directory_keeps_the_hidden_object_with_its_name`
