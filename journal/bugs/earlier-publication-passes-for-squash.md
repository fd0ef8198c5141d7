# An earlier release's publication with a message of its own can hide a replaced column

- **Grade:** 1
- **State:** open

**Found by** a review of [the notes of a commit](../notes-of-a-commit.md).

**How it shows.** 10173b19 published twice with `-m`, to a branch that shares history with its source. The first brought a column, which the source dropped, added again and
filled before the second. An edit of the old column merges into the new one.

**Cause.** That release stored neither a stamp nor the replacement. With the usual message such a commit is [doubted](older-publication-takes-newer-value.md). With another,
it has the bytes of a squash that only wrote rows.

**What was tried.** Nothing was built. To doubt each landmark of an earlier release would refuse edits of every column that its squashes and migrations have added.

**Test.** `TestAnEarlierPublicationWithItsOwnMessageHidesNoReplacedColumn`, an expected failure.
