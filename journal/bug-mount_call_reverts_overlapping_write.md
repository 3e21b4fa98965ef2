# A `chmod`, `touch` or rename on the mount reverts an acknowledged write of the API or gateway that it overlaps

Severity: lost data. Status: open.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** A PutObject got 200, and the object then had its previous content, because a `chmod` ran during the PUT's
  commit. After a rename, neither name had the new content. The creation of a file in a part likewise reverted a
  mutation of another file. No order of the two calls gives those results.
- **Cause:** The mount commits the whole ref from the version in its tree, as an overwrite without a precondition.
  `commit_buffered_changes()` orders only the changes that precede the other write.
- **Fix:** None yet. A change could wait for the commits in progress that name its ref, or be committed only if its base
  is unchanged.
- **Cost:** Not measured.
- **Test:** `tests/system/regressions/test_mount_interface_order.py::test_chmod_keeps_the_content_of_an_overlapping_put`
