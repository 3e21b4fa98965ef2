# A follower shows the dropped parts that a relay has passed on, beside those of a new table of that name

Severity: wrong answer. Status: fixed.

- **Found by:** the simulator, with the seeds 7211400 and 7212367, in an independent, model-run test.
- **Symptom:** A follower had a table only through a relay. The writer emptied it, released its claim, and later wrote the name again.
  Until the relay passed the drop on, the follower showed the old and the new parts together.
- **Cause:** The writer had meanwhile succeeded a member that the follower follows, so the new claim linked the follower to the writer.
  Such a link selects a table without a comparison of states, because its refs follow the claim in the log. The earlier drop preceded
  the follower's cursor, and had been filtered out.
- **Fix:** A follower that meets such a claim while it has refs under the name compares whole states. The first version also did so
  at each later entry of the table, which seed 7303916 reported as `unbounded_work`.
- **Test:** `CatalogTest.NewTableOfTheSuccessorReplacesRelayedPartsOfThatName`
