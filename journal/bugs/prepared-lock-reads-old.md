# A prepared GET_LOCK does not show the last holder's work, so the lock guards nothing

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** Four clients each booked the only seat while they held the lock.

**Cause.** Any statement counted as the first read, even a prepare or `SELECT 1`, and `GET_LOCK` moves only a
transaction that has read nothing.

**Fix.** Only a statement that names a table, or calls a function that reads refs or the position, counts.

**Test.** "a named lock shows its last holder's work, whatever came before it that read no data" in
`internal/sql/server/testdata/prepared.txt`. It was seen to fail without the fix.

**Cost.** None.
