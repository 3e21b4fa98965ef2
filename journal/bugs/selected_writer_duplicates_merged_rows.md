# `select-writer` duplicates the rows that a follower has merged

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the operator's commands.
- **Symptom:** Before the upgrade, a follower has merged two replicas. After `select-writer` on their writer, every member has both inputs and the merged part.
- **Cause:** The selected member keeps its parts, and gains those of the other writers.
- **Fix:** The command is refused if another writer has dropped a replica that the member has, and has put a part that it lacks.
  Following that writer first ends the refusal.
- **Test:**
  `tests/system/test_upgrade.py::test_selected_writer_has_a_followers_merge_without_its_inputs`
