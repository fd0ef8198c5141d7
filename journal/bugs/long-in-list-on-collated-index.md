# A long `IN` list on an index that ignores case takes the square of its length

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** 5,000 texts took 9 s. 9cc68fa is as slow. Lists on a `DECIMAL` or a `VARBINARY` index were slower
still.

**Cause.** The engine compares each range with every other. Our own lookup began only above 5,000 items, and took only
integers and texts that are not padded.

**Fix.** It begins above 200 items, and also takes padded texts, bytes, decimals, floats, dates, times and prefix
indexes. Up to 5,000 items the engine still chooses if the list's index is not unique and another condition could narrow
an index, so that no lookup by another key is lost. Such a statement is as slow as before, if the engine takes the list.

**Test.** `TestALongListIsNotComparedWithEachRowNorWithItself` in `internal/sql/compat/joinkeys_test.go`.

**Cost.** None.
