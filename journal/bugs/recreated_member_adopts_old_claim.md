# A re-created member takes its predecessor's claim from a source's log, and writes without an entry

Severity: wrong answer. Status: fixed.

- **Found by:** the simulator with more promotions (`old_writer_wrote`), before a release had the catalog.
- **Symptom:** The member writes a table of which the catalog does not list it as a writer. By the code, a promotion from it omits that table.
- **Cause:** It had not copied the newer entry at its mount, because that did not concern it.
- **Fix:** After it has copied an entry that names it as a writer, it merges the catalog that it has read.
- **Cost:** None.
- **Test:** `CatalogTest.RecreatedMemberTakesNoClaimFromASourcesOldLog`
