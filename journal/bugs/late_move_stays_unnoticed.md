# A move whose PUT lands after its timeout takes effect at any later time

Severity: other. Status: fixed.

- **Found by:** an independent, model-run test of the catalog, before a release had the catalog.
- **Symptom:** `promote` fails, and the old writer keeps writing until some member reads the catalog, possibly days later.
- **Cause:** After an unknown outcome the member only read the catalog, which a PUT in flight can still change.
- **Fix:** It rewrites the catalog, which finds the move or invalidates that PUT. A process that dies first notices the move at its next mount,
  if it has landed by then.
- **Cost:** Not measured.
- **Test:** `CatalogTest.MoveThatHasTimedOutNeverLandsUnnoticed`
