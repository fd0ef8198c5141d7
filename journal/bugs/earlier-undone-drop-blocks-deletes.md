# A drop that an earlier release reverted stops merges until a flag is given

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of upgrades. 10173b19 merges these rows.

**How it shows.** An earlier release dropped a column and reverted that at once. An open branch's new row, delete, or edit of that column clashes, and names `--column=TABLE.V=V`,
which settles it.

**Cause.** [Nothing vouches](../notes-of-a-commit.md#text-that-nothing-vouches-for) for that revert, so the column that it brings back counts as a new one.

**What was tried.** Nothing was built. The revert restores its grandparent's very table, but so does adding a namesake of a column that was empty,
and [guesses by restored values](unmarked-revert-tells-too-little.md) have lost rows before.

**Test.** `TestADeleteMergesAcrossADropThatAnEarlierReleaseReverted`, an expected failure. It also gives the flag.
