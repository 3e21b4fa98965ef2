# A promotion of `*` lets the new writer create every name, although the old writer held only `m*`

Severity: other. Status: fixed.

- **Found by:** an independent, model-run comparison of random scripts with release b924020, before a release had the catalog.
- **Symptom:** `a` and `c` have handed `*` over to `b`, and `c` has regained `m*`. After a promotion of `*` from `c`, `a` creates `events`.
- **Cause:** `plan_move()` recorded the requested pattern if the old writer could create any name that matches it.
- **Fix:** If the old writer has handed the pattern over, it records only the subpatterns that this member has regained. A handover of only a
  subpattern, such as `e*`, has [its own fix](promotion_grants_subpattern_that_old_writer_lacks.md).
- **Cost:** Not measured.
- **Test:** `CatalogTest.PromotionOfAllTablesMovesOnlyThePatternThatTheOldWriterHasRegained`
