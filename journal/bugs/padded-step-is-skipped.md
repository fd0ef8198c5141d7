# A merged row skips a type that trims or pads

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. 10173b19 has it too.

**How it showed.** Main took a column from `VARCHAR` to `CHAR`, which trims, and on to a wider `VARCHAR`. A branch's `'b '` merged as it was, beside main's `'b'`.
`BINARY`, which pads, did the same.

**Cause.** The widening [leaves no trace](../merges-cross-known-steps.md), so one step was left. A value crosses one step if it converts exactly, but it was
converted to the last type, which holds everything.

**Fix.** After a step that trims or pads, the column counts as another unless its last type does that too.

**Test.** `TestARowDoesNotSkipATypeThatTrimsOrPads` in `sql/server`, seen to fail.

**Cost.** Such a migration needs `--column=TABLE.V=V` even for values that it would have kept. The flag carries them untrimmed and unpadded.
