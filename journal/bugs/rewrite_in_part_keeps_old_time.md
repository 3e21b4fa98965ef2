# A rewritten file of a part keeps its old modification time

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A rewritten file of a part keeps its old modification time.
- **Cause:** A part stored only explicit times.
- **Fix:** It stores the time of a rewritten file.
- **Cost:** That part gets a `.blobpool-metadata`; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_rewrite_in_a_part_stores_its_time`
