# A write that is set aside loses its author

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, as a lead, at 34803198.

**How it showed.** After `promote --in-doubt aside`, `log` named no user for the entry that made `recovered/EPOCH/main`. With no author, the rights were not checked
either, so a write that was logged just after its user's confirmed removal would have made such a branch. That was shown only in a Go test.

**Cause.** The diverted proposal copied no author.

**Fix.** It has the author's name. The rights are checked against the write as it was meant, since a grant need not cover the new name. A denied write is left out,
unless a change of users is in doubt before it, which may have allowed it.

**Test.** `TestAWriteThatIsSetAsideKeepsItsAuthor` and `TestAWriteThatTheRightsDenyGoesAsideOnlyIfThoseAreInDoubtToo` in `internal/primary/promotion`, both seen to fail
without the fix.

**Cost.** None.

A write that only clashes in this log still goes aside, [as it should](promote-lands-refused-write.md), although the plan does not count it.
