# A write to a mapped page is lost in an outage

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A write to a mapped page is lost in an outage.
- **Cause:** Its writeback failed while the file was downloaded, and the kernel never repeats one.
- **Fix:** The bytes are kept, and the commit downloads the rest.
- **Cost:** If the file is also damaged, that commit fails permanently; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_closed_files.py::test_writeback_in_an_outage_is_kept`
