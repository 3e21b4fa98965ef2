# A promotion makes a re-created member's parts falsely conflicted

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** The status reported `name_conflicts`, and a snapshot was refused.
- **Cause:** Two namespaces of one name were ordered by their refs' sequences, which the status did not have.
- **Fix:** They are ordered by the table's version vector.
- **Cost:** none expected; not measured.
- **Test:** `tests/system/regressions/test_dropped_origins.py::test_predecessors_part_is_no_conflict_after_promotion`
