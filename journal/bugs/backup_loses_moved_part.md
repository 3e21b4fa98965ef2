# A part that moves between members during a backup is missing from the copy

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** One member relinked a part and another dropped it while a GET of a head stalled. Neither had it
  in the copy.
- **Cause:** The heads are read at different times, and were ordered only by follow cursors.
- **Fix:** A run reads the registrations and heads three times. It rejects the middle read if that has a new
  drop of content which another member puts only in the last read, or a newly dropped member.
- **Cost:** Two more GETs of each head, three of `pool/state`, and reads of the log between them. They exposed
  that the renewal of the delete hold could starve behind throttled manifest reads; it now has the metadata
  class.
- **Test:**
  `tests/system/regressions/maintenance/test_backup_consistency.py::test_part_that_moves_between_members_is_in_the_copy`
