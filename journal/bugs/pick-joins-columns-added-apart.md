# A cherry-pick takes two columns that were added apart for one

- **Grade:** 1
- **State:** open

**Found by** a review of [the rule that joins two histories](../notes-of-a-commit.md#joining-two-histories).

**How it shows.** Main adds a column, and a release picks that. Main drops it and adds another with the same name and default. An edit of the release's column is then picked
into main's new one, with no clash.

**Cause.** Columns that both sides have added with one name and one default count as one. That lets both sides run the same migration, and a pick does not record which column it copied.

**What was tried.** Nothing was built. Counting the dropped namesakes would catch this history, but would refuse a side that has only the outcome of the other's attempts.

**Test.** `TestAPickPutsNoValueIntoANamesakeThatWasAddedApart`, an expected failure.
