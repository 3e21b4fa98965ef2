# A scheduled snapshot that has a dropped member's yielded content can change after a later `member drop` or promotion

Severity: wrong answer. Status: open.

- **Found by:** an independent, model-run test of the operator's tools.
- **Symptom:** A dropped member's content of a part has yielded to a live member's when the snapshot is created. After that member is dropped too,
  the snapshot's part is conflicted. After a promotion from the first, it has the old content. Release 91f9ec8 reads it likewise, but refuses the restore.
- **Cause:** A snapshot that shares runs has every ref of a name, and `select_live_refs` selects among them by the membership at the time of the read.
- **Fix:** Partial. A manual snapshot omits yielded content (`remove_yielded_refs`), as one of under 4,096 refs always did.
- **Still open:** A scheduled snapshot keeps all contents, so that each stays readable with `--origin`, and the format cannot record which one it
  showed. Likewise for refs that differ only in their attributes, in any snapshot that shares runs.
- **Cost:** A large manual snapshot looks up each name that has several contents. Not measured.
- **Test:** `tests/system/regressions/test_yielded_content.py::test_shared_snapshot_keeps_its_content`
