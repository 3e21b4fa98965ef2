# A chunk is stored twice if the writer that has it answers after 50 ms

Severity: other. Status: fixed.

- **Found by:** the project's CI, as an intermittent failure (1 of 24 runs on a loaded machine).
- **Symptom:** Two servers inserted the same rows, and one column file was stored twice.
- **Cause:** The manual allowed a lookup 200 ms, but a peer had only 50 ms to answer, and its discovery 150 ms.
- **Fix:** A peer has 500 ms, and the whole lookup 1 s.
- **Cost:** When a writer stalls, the other writers' inserts of the next 500 ms wait that long, instead of 50 ms. A writer that answers within 500 ms delays each lookup by its latency. Not measured.
- **Test:** `PeerChunkLocatorTest.FindsChunksOfBusyWriter`
