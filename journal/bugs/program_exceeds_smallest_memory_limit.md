# A member exceeds `--memory-limit 64MiB` by up to 4 MiB

Severity: other. Status: fixed.

- **Found by:** an intermittent failure of `test_smallest_memory_limit_is_kept` in CI, and then in 8 of 24 runs.
- **Symptom:** The peak resident size was 61 to 68 MiB.
- **Cause:** The program has grown. Its code and that of its libraries took 35 MiB of the resident size, including pages that only the loader and the command line's parser use.
- **Fix:** After its start, the member unmaps its read-only segments, and the pages in use return from the page cache. The peak was then 51 to 60 MiB in 16 runs.
- **Cost:** One minor fault for each such page, once. Not timed.
- **Test:** `tests/system/regressions/server/test_request_memory.py::test_smallest_memory_limit_is_kept`
