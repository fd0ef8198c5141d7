# One infinite or NaN number stops the row feed for good, on every node

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a test of the Dolt connector and the change feed, model-run, at 9cc68fa.

**How it showed.** The row feed gave 500 at one position, on every node, for good.

**Cause.** JSON has no number for an infinity or NaN.

**Fix.** They are given as the strings `"Infinity"`, `"-Infinity"` and `"NaN"`.

**Test.** `TestFloatsThatJSONLacksAreNamed` in `internal/sql/rowfeed`. It was seen to fail without the fix.

**Cost.** None.
