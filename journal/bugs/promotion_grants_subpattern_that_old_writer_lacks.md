# A promotion of `*` lets a former writer create the names of `e*`, which the old writer had handed over

Severity: other. Status: fixed.

- **Found by:** a model-run review of [the previous fix](promotion_grants_patterns_that_old_writer_lacks.md).
- **Symptom:** `c` has handed `*` over to `b`, and `a` only `e*`. After a promotion of `*` from `a`, `c` creates `events`. Existing tables are unaffected.
- **Cause:** A succession gave its new writer every matching name.
- **Fix:** It records the subpatterns that its old writer has handed over. A name that matches one passes only if the old writer had regained it.
- **Other options:** That condition for every name needs no field, but a repeated succession replaces its earlier record, so a replay of the
  remaining ones can find no right where there was one.
- **Cost:** One field of `Succession`.
- **Test:** `CatalogTest.PromotionOfAllTablesOmitsAPatternThatTheOldWriterHasHandedOver`
