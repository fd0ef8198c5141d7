# A promotion's setback in one database pauses the mirrors of the others

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at 431789e5. No release had it.

**How it showed.** A promotion took back a branch of another database, and a user deleted one of the mirrored database. The mirror
paused.

**Cause.** [Any setback around the cursor](mirror-follows-promotions-setback.md) counted as a loss.

**Fix.** The mirror asks the source's feed whether the promotion's entry changed its database.

**Test.** `TestAMirrorKeepsACommitThatItsSourcesPromotionGaveUp`, whose second case was seen to fail.

**Cost.** One more question to the source after such a promotion.

**Tried and failed.** Asking whether the source lacks the dropped commit [missed a node that still had
it.](mirror-of-a-relay-follows-setback.md)
