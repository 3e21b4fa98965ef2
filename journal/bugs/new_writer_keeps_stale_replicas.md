# After a failback and a further promotion, the new writer keeps another writer's dropped parts

Severity: wrong answer. Status: fixed.

- **Found by:** an independent, model-run test of the catalog, before a release had it.
- **Symptom:** Two members write a table, and follow each other since a failback. A third that is promoted for one shows the other's parts for ever.
- **Cause:** It copied the old writer's replicas, but not the link through which their drops arrive.
- **Fix:** A move gives the new writer the old writer's links to the other writers. Follow rules are not passed on, as in earlier releases.
- **Cost:** Not measured.
- **Test:** `CatalogTest.NewWriterFollowsTheWriterToWhichItsPredecessorWasLinked`
