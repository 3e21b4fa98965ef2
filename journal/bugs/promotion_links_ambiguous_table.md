# A promotion of an ambiguous table replicates the drops that made it ambiguous

Severity: lost data. Status: fixed.

- **Found by:** a model-run review of its own code, before a release had the catalog.
- **Symptom:** By the code, the old writer follows the new one, and drops the parts whose replicas that had dropped before the upgrade.
- **Cause:** `plan_move()` moved every matching entry.
- **Fix:** It leaves ambiguous tables out.
- **Cost:** Not measured.
- **Test:** `CatalogTest.PromotionLeavesAnAmbiguousTableUnchanged`
