# A resumed mount rewrites the buffer of a recovered request while its handler reads it

Severity: other. Status: fixed.

- **Found by:** ThreadSanitizer, in one run of the system tests on a loaded machine.
- **Symptom:** A data race between `RequestSlots::allocate_slot()` and the `pwrite` of a repeated write. The bytes keep their values.
- **Cause:** The allocation of a slot faults in every lower slot by rewriting one byte of each page, also a recovered one that is in use.
- **Fix:** `recover_requests()` faults those slots in before any handler runs.
- **Cost:** That work moves to the resume. Not timed.
- **Test:** `tests/system/test_mount_resume.py::test_no_call_fails_or_repeats_its_effect_under_frequent_kills` under TSan, but only rarely.
