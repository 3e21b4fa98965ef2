# fsspec's `get` resets the permissions of a local file that it overwrites

Severity: other. Status: open.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A file that only its owner could read gets the default mode.
- **Cause:** A regression: `BlobpoolFileSystem.get_file` now renames a temporary file onto the path. The inherited method wrote in place.
- **Fix:** not attempted. Copy the mode before the rename.
- **Cost:** not measured.
- **Test:**
  `tests/system/regressions/test_download_file_mode.py::test_get_file_keeps_the_mode_of_an_existing_file`
