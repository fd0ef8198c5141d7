# A time that Dolt has narrowed is shown a second later

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** After Dolt makes a `DATETIME` of a `DATETIME(6)`, 23:59:59.7 is shown as the next midnight. Dolt shows 23:59:59.

**Cause.** Dolt leaves the stored fractions and cuts them when it prints. We rounded them.

**Fix.** In part. They are cut where a time is spelt. Comparisons go by the stored fraction, as in Dolt: cutting on decoding would make values
disagree with the stored keys.

A `UNION`, and a copy into another table, still round to the next second. They would have to cut by the type of the source, which the
engine may understate for a computed value.

**Test.** `internal/sql/table/narrowedtime_test.go`, in which the copy is an expected failure.

**Cost.** None.
