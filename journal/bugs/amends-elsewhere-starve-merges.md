# Amends of other branches starve a merge

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** With primaries 80 ms apart and 120 bots that amended their own branches, a merge of two quiet branches had not
ended after 30 s.

**Cause.** The group told only the last 32 forced refs apart, and refused a merge that had seen more go by.

**Fix.** It tells 1,024 apart: see [one check before a commit](../one-check-before-a-commit.md). Beyond that the merge ends with
1213.

**Test.** `TestAWriteIsRefusedAfterARewriteOfWhatItExpectsButNotOfHundredsOfOtherRefs`.

**Cost.** Each forced move saves that list with the group's note, at about 30 bytes a ref.
