# A replica that reads through gives rows twice

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of lookups, at 10173b19.

**How it showed.** `SELECT id, tags->>'$.name' ... WHERE lanes = 2` gave 3,024 rows for 2,000, without an error, if a row past the first batch had a document that lay outside it.

**Cause.** On a cold node a lookup leaves such documents to the planner, which sends for many at once. It did so even after batches had gone out, and the planner sent all rows again.

**Fix.** A lookup that has sent rows reads such a document itself. All plans end in one place, where a decline after the first batch becomes an error, so that a later mistake of this kind cannot repeat rows.

**Test.** `TestAColdLookupGivesEachRowOnce` in `internal/sql/server`, seen to fail without the fix.

**Cost.** Each large document after the first batch costs such a lookup a round trip.
