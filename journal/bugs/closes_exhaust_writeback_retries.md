# The `rename` of a directory fails with `EAGAIN` while over 100 of its `O_RDWR` files are being closed

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the core, the gateway and the mount.
- **Symptom:** One thread renames `tmp_p1`, while another closes its 400 files, 3 ms apart. The rename fails with `EAGAIN`
  after 1 to 2 s, without any fault.
- **Cause:** Each close of a file of the current batch restarts the child of `write_back_pages()`. Commit 0eebd09 has
  limited the restarts to 100, and also counts those that only remove a file from the batch.
- **Fix:** A restart that has removed a file from the batch is progress, and is not counted.
- **Cost:** None.
- **Test:** `tests/system/regressions/filesystem/test_mount_beside_other_interfaces.py::test_rename_succeeds_while_its_files_are_closed`
