# A position that a restore has lost passes as a minimum position

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run review of promotion and backups, at 9cc68fa.

**How it showed.** After a restore and some writes, a lost write's position passed for `@@relaychain_min_position` and
`log --after`.

**Cause.** A new epoch went on at the next position.

**Fix.** An epoch begins at its own number, and a position in the hole before it is refused by reads, the feed, `wait`
and `undo`. See [A position is used once](../a-position-is-used-once.md).

**Test.** `TestALostPositionIsRefusedForEver` in `test/operations`, seen to fail with the fix taken out. The script that
first showed it passes.

The script also asks that a token which was revoked after the backup stays revoked. At first that was thought impossible, since
nothing that survives knows of the revocation. But a token is cheap to replace, so a restore now ends them all
(`TestDecisionsOutlastTheLossOfAllPrimaries`, which had demanded that an unrevoked one outlasts a restore). An independent, model-run test then
restored a plain copy, which has a Raft log; one that is behind its milestone counts too (`TestAPlainCopyOfAPrimaryBringsNoRevokedTokenBack`,
seen to fail first). A promoted survivor keeps them, and so does a plain copy on a follower, which looks like one; a [seed does not](seed-on-relay-keeps-tokens.md). So does a backup keep the tokens of 9cc68fa, which no log lists.

**Cost.** Entries of version 3, and positions of 16 digits, after a promotion. An earlier release cannot read them. A restore needs new tokens.
