# Large requests on the member's thread

A transaction with 25,000 relinks of one part blocked a member for two minutes. Its proof had one ref for
each repetition, and each operation copied them all. Proofs now name a part once.

Reading the code for the same kind of fault found three more: a commit repeated its work for each insert of
one staged part, a follower compared each ref with each of up to 4,096 patterns, and each lookup decoded a
leaf without yielding. A filter now indexes its patterns by their literal prefix, and many names are looked
up in steps of 256 before the batch is built.

The longest wait of a concurrent request, in single runs on a busy machine:

| Request | Seconds |
|---|---|
| 50,000 relinks and renames of one part | 0.2 |
| 100,000 relinks; renames; renames into as many tables | 0.4; 0.5; 0.6 |
| A snapshot, or a promotion, of 100,000 tables | 0.5 |
| 4,096 follow rules, and 50,000 tables through them | 0.2 |
| An insert, or a mutation, of 100,000 files | 0.3 |
| A restore of one table with 200,000 differing parts | 4.1, and 1.4 once worker threads compared the tables |

A transaction is still built and applied in one step, because readers must see all of it or none. By
extrapolation, a restore of 2.7 million parts in one table would take 19 s, so one table may differ by 250,000.
Steps within a table were rejected: readers would see the inputs of a merge beside its output.
