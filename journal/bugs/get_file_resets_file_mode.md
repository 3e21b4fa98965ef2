# fsspec's `get` resets the permissions of a local file that it overwrites

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** A file that only its owner could read gets the default mode.
- **Cause:** A regression: `BlobpoolFileSystem.get_file` now renames a temporary file onto the path. The inherited method wrote in place.
- **Fix:** The temporary file gets the existing file's mode before the rename. Its directory is private meanwhile.
- **Cost:** One `stat` and one `chmod`. The file gets a new inode, so its other hard links keep the old content.
- **Test:**
  `tests/system/regressions/python_client/test_download_file_mode.py::test_get_file_keeps_the_mode_of_an_existing_file`
