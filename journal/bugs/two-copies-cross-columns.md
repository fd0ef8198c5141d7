# After two copies through one scratch name, one column's value merges into another

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of random migrations whose values spell their columns, at 62e3f35c.

**How it showed.** Main renamed `lanes`, which had only NULLs, to `old` and replaced it by a copy, and then did the same with `speed`. An older branch's new row had its lanes in `speed`.

**Cause.** By taking the name `old`, `speed` counted as a copy of `lanes`, and passed that on to its own copy.

**Fix.** By [the last rule of merges](../the-last-rule-of-merges.md), a value clashes in a column that a copy with other values has replaced. `--column` says where it belongs. Each step of a chain of copies must be exact.

**Test.** `TestTwoCopiesThroughOneScratchNameCrossNoColumns` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** A merge across a copy reads the table once. A copy that converts its values, or has only NULLs, needs the flag.
