# A cascade misses a child that was added meanwhile, if the key of its parent is used again

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of foreign keys, at 49fb151c.

**How it showed.** A stop of route 7 was confirmed. An open transaction deleted or renumbered that route, added another
route 7, and committed. The stop then belonged to the new route.

**Cause.** A replay looked only for orphans.

**Fix.** Every search that has gone through all the children of a parent joins the footprint. Searches for parents do
not, or each update of a parent would clash with new children.

**Test.** `TestATransactionClashesWithAChangeOfWhatItsWritesMean`, and the seeded
`TestAReplayUnderForeignKeysGivesWhatARunOnTheHeadWould`.

**Cost.** Such a commit reads what others changed in the child table. Past 16,384 parents it may clash over a child of
another.
