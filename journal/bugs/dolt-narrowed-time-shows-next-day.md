# A time that Dolt has narrowed is shown a second later

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** After Dolt makes a `DATETIME` of a `DATETIME(6)`, 23:59:59.7 is shown as the next midnight. Dolt
shows 23:59:59.

**Cause.** Dolt leaves the stored fractions and cuts them when it prints. We round them.

**Fix.** None yet. Cutting on decoding would make values disagree with the stored keys that searches and edits go by.

**Test.** An expected failure in `internal/sql/table/narrowedtime_test.go`.

**Cost.** None.
