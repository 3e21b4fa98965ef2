# A follower gets `ESTALE` for an unchanged file of a changing part

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the mount.
- **Symptom:** A follower gets `ESTALE` for an unchanged file of a changing part.
- **Cause:** Each version replaced all inodes, and the kernel retries only once.
- **Fix:** A part keeps its directories' inodes, and a repeated `open` gets the file that its lookup found.
- **Cost:** None expected; not measured.
- **Test:** `tests/system/regressions/filesystem/test_mount_cached_inodes.py::test_follower_reads_a_file_of_a_changing_part`
