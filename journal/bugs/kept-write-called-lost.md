# A promotion keeps a write, but its position is then called lost

- **Root:** 2
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fixes to promotion and storage, at a88802a.

**How it showed.** The plan kept the log up to 4, and the row was there, but `wait 4` said that 4 was lost, and the feed had the
write again. It came with 52c7a9d.

**Cause.** The plan's rehearsal applies writes in doubt at their old positions, and the promotion after the new epoch's first
entry.

**Fix.** None yet.

**Test.** `TestAPromotionKeepsThePositionThatItsPlanNames` in `internal/primary`, an expected failure.

**Cost.** None.

**Known issue.** A promoted voter's last writes can be kept at new positions while their old ones are called lost, so the feed
gives them again. Look before you repeat such a write.
