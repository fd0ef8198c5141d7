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
first showed it passes, but for one check.

The script also asks that a token which was revoked after the backup stays revoked. Nothing that survives knows of that,
and the promise is that a restore brings back the rights of its position, so that check still fails.

**Cost.** Entries of version 3, and positions of 16 digits, after a promotion. An earlier release cannot read them.
