# A late timestamp on a dead member's head voided its last acknowledged write

Severity: lost data. Status: fixed.

- **Found by:** the model of verdicts. The manual listed it as an exception.
- **Symptom:** A member without followers died just after an insert, and its head was copied onto itself after the lease.
  After the restart the part was only in a void snapshot. Store nodes with skewed clocks could void it too.
- **Cause:** The verdict took a late `Last-Modified`, or a late `Date` of a read without the batch, as proof of a late write.
- **Fix:** A [prepare write](../prepare-write.md) proves that the batch was timely, so only its holder's answer voids a commit write.
  A head that an earlier release wrote is still judged by its stamp, once.
- **Cost:** A second head write per batch; see [the figures](../prepare-write.md#costs).
- **Test:** `tests/system/test_verdicts.py::test_acknowledged_insert_survives_a_copy_of_the_head_onto_itself`. Only
  `spec/verdict.pml` covers clocks that are skewed by over a quarter of the TTL.
