# A former writer that is promoted for a further writer takes its refs back without their writer's release

Severity: other. Status: fixed.

- **Found by:** the simulator with more promotions (`replica_dropped`), before a release had the catalog.
- **Symptom:** For a few seconds, two members may both drop the former writer's original parts.
- **Cause:** A ref's writer follows from its origin, which is a writer again after the move. The move awaited only the named old writer.
- **Fix:** It also awaits the member that had succeeded the new writer.
- **Cost:** One more release in that case.
- **Test:** `CatalogTest.ReturningWriterAwaitsTheSuccessorThatHasItsRefs`
