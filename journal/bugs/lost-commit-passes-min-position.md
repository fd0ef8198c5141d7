# A write that a promotion gave up still passes as a minimum position

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49d003f.

**How it showed.** An import's entry had reached a relay and its chunks had not. `promote` forced the branch back. A read with the
import's position as its minimum then gave none of its 60,000 rows and no error, and `wait --whole` passed for it.

**Cause.** [Only positions in a hole were refused](i1-restore-defaults.md), and this entry was kept.

**Fix.** The epoch's first entry names the first position whose change it undoes, and every node's head keeps that for ever. A
minimum position or a `wait` from there up to the promotion is refused. The later ones are too, since a client may have seen the
lost rows at any of them. The change feed goes on from those positions, as before.

**Test.** `TestAPositionWhoseCommitAPromotionGaveUpIsNoMinimum` in `test/operations` and
`TestAPromotionKeepsTheWritesAfterACommitThatTheVoterLacks` in `internal/primary`, seen to fail without the fix.

**Cost.** One more number in that entry. The position of a later write that was kept is refused as well. If the node's log does
not have the undone change, so is every position since the node was last whole.
