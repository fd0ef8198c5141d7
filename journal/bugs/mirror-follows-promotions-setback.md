# A mirror drops the last copy of a commit that its source's promotion gave up

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 34803198. 49fb151c has it too.

**How it showed.** A relay of the source had a big commit's entry but not its chunks, and was promoted. It forced the branch back, and
the mirror followed without a pause.

**Cause.** The mirror's position was in the log that the promotion kept, which passed for proof that the source had gone on from there.

**Fix.** A root's stamp lists the setbacks. A cursor within one counts as lost, as after a restore,
unless the source's feed shows that the promotion changed no ref of this database.

**Test.** `TestAMirrorKeepsACommitThatItsSourcesPromotionGaveUp`, seen to fail.

**Cost.** A setback does not name its database. So a mirror that was away from such a promotion until the source had pruned its entry
can pause needlessly, once.
