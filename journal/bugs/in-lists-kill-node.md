# Two IN lists on a composite key hang a core for minutes, or end the node

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** `x IN (0..300) AND y IN (0..300)` had no answer in 20 s, and 3,000 values each took all memory. Long
`NOT IN` lists and lists of rows were as slow.

**Cause.** go-mysql-server makes an index range of each combination, and then compares each range with every other.

**Fix.** The engine gets no filter of more than 5,000 ranges (`BoundedRangeFilter`). Past that the table makes the
sorted keys itself, from lists of integers and texts, as far along an index as 65,536 combinations or the longest list
go (`listLookup`). Whatever is left is tested on the rows.

**Test.** `TestLongListsOnKeysAreAnswered` in `internal/sql/server/lists_test.go`. It was seen to fail without the fix,
by not ending.

**Cost.** More than 5,000 decimals, dates, floats or byte strings in a list, or more than 500 values in `NOT IN`, use no
index.
