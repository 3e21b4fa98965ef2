# A delayed request moves a table to a member that has been dropped

Severity: lost data. Status: fixed.

- **Found by:** an independent, model-run test of the catalog, before a release had the catalog.
- **Symptom:** A paused writer resumes, and hands its table to a member that was dropped meanwhile. `member drop` of the old writer then
  deletes the only copy.
- **Cause:** The holder did not check that the requesting member still exists.
- **Fix:** A move is recorded only if the catalog has the new writer's namespace id, which `member drop` removes first.
- **Cost:** Not measured.
- **Test:** `CatalogTest.DelayedRequestMovesNothingToADroppedMember`
