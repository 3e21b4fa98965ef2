# The split of a part on the mount discards the user metadata of an empty object `DIRECTORY/`

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** An `fsync` makes `day` a part, and the gateway stores the empty object `day/` with `x-amz-meta-owner`. After
  a remount and `mkdir day/tmp_p1`, HeadObject returns no metadata.
- **Cause:** [`FeedApplier::list_split_conflicts()`](split_overwrites_hidden_ref.md) ignores every empty marker, whatever
  its attributes. A reloaded part has explicit metadata, so its split writes a new marker.
- **Fix:** One was written, but came too late for an independent test, and is not included.
- **Cost:** None.
- **Test:** `tests/system/regressions/test_mount_beside_other_interfaces.py::test_split_keeps_the_metadata_of_a_hidden_marker`
