# Changes are lost or misdirected after a reload under other keys

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test as a lead, and by the random test of the same steps.

**How it showed.** Main loaded a table again with other keys. A branch's delete was lost, and its new child row referred to another parent. An edit was lost if the row that now had its key happened to look like its result.

**Cause.** Equal rows on both sides, or none on both, passed for one change before the reload was considered. Foreign keys were only searched for orphans.

**Fix.** If one side has replaced the table, both cases clash. A new reference clashes unless the parent's row is as it was; naming the child in `--ours=` or `--theirs=` keeps it.
The first version looked the key up by the result's names, and passed what it could not find. An independent, model-run test got past it by a rename, a wider key, and a
key column that was replaced. Each side's own key is now found by the lineage, and what cannot be compared clashes.

**Test.** `TestADeleteIsNotLostToAReloadUnderOtherKeys`, `TestAnEditIsNotLostToAnotherRowThatLooksLikeItsResult` and `TestAReferenceDoesNotPassToAnotherParentOfAReloadedTable`.

**Cost.** A change that the reload already has needs a winner. [A reload on both sides](two-reloads-lose-a-delete.md) can still lose a delete. Where the key has another type or column now, each new reference to an old row clashes.
