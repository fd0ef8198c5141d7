# A transaction that updates a guarding row commits on what a key refused, after a locker has changed that

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run check of random transactions against a serial order, at cffe5d5: 6 of 2,351 entries.

**How it showed.** A collector locked a count, saw 0 and deleted the content. An uploader meanwhile added 1 to the count and ran
`INSERT IGNORE` of the content. Both committed, leaving a count of 1 and no content. In MySQL the uploader waits.

**Cause.** [The reads after a write](q11-guard-row-updated.md) are checked if a rival had locked the written row. The row that a
duplicate met, and the search on which a foreign key refused, were not among those reads.

**Fix.** Whatever makes a write fail counts as read, in every mode that notes reads. The searches of changes that succeed are left
out: a replay repeats them, and noting them would make an insert of children clash with any locked update of their parent.

**Test.** `TestAnUpdaterOfAGuardRowDependsOnTheKeysThatRefusedIt` in `internal/sql/server`. All four cases were seen to fail without the fix.

**Cost.** Such a transaction gets error 1213.
