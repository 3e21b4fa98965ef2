# The split of a part on the mount discards the user metadata of an empty object `DIRECTORY/`

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** An `fsync` makes `day` a part, and the gateway stores the empty object `day/` with `x-amz-meta-owner`. After
  a remount and `mkdir day/tmp_p1`, HeadObject returns no metadata.
- **Cause:** [`FeedApplier::list_split_conflicts()`](split_overwrites_hidden_ref.md) ignores every empty marker, whatever
  its attributes. A reloaded part has explicit metadata, so its split writes a new marker.
- **Fix:** The conversion and the split are deleted: [a directory never changes between a part and separate
  refs](../parts-and-separate-refs.md).
- **Cost:** One ref for each file of such a directory.
- **Test:**
  `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_staging_directory_keeps_the_metadata_of_its_parents_marker`,
  `tests/system/regressions/filesystem/test_parts_and_separate_refs.py::test_implicit_part_of_an_earlier_release_can_be_made_separate_refs`
