# A promotion of `ev_*` after one of `ev_?` does not cover later tables

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the catalog, before a release had the catalog.
- **Symptom:** The old writer still creates `ev_11`, and its followers do not get the new writer's `ev_12`.
- **Cause:** `plan_move()` matched the pattern as a name against the earlier patterns.
- **Fix:** It omits the succession only if an earlier pattern covers the new one. A failback also returns each pattern that its own covers.
- **Cost:** Not measured.
- **Test:** `CatalogTest.PatternMovesAndReturnsAfterANarrowerOne`,
  `CatalogTest.FailbackOfAWiderPatternReturnsTheHandedOneAndHasADirection`
