# A staging directory with refused writes is published after a failback

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of spilled parts.
- **Symptom:** A table was promoted away and back while a part was written through the mount. Seven writes failed with `EROFS`, later ones succeeded, and the
  rename published the part without the refused bytes. ClickHouse's parts were not affected.
- **Cause:** A promotion commits a staging directory as a part, and a failback clears the write errors of every part.
- **Fix:** A failback keeps the write errors under a staging name.
- **Test:** `tests/system/regressions/filesystem/test_mount_discarded_writes.py::test_refused_write_fails_the_rename_of_its_staging_directory_after_a_failback`
