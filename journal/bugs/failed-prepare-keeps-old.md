# After a PREPARE fails, EXECUTE runs the earlier statement of that name again

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** `EXECUTE` multiplied a price a second time after a failed `PREPARE` of the same name.

**Cause.** The old statement was replaced only on success. Names were also told apart by case.

**Fix.** It is dropped first, and names are folded to lower case.

**Test.** "a PREPARE that fails drops the earlier statement of its name, in any case" in
`internal/sql/server/testdata/prepared.txt`. It was seen to fail without the fix.

**Cost.** None.
