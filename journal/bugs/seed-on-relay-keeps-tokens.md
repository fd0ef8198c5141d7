# A backup that is promoted on a relay brings a revoked token back

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of backups, as a lead, and then repeated on the program at 41a8bc7.

**How it showed.** A token was revoked after `seed` had made a backup. The backup was promoted in a relay's data
directory, and the token admitted a replica.

**Cause.** A restore ends all tokens, but was recognised only on a primary, by its missing Raft log.

**Fix.** `seed` notes its position in the copy. A follower that is still at that position when it is promoted counts as
a backup. The promotion's own note remembers that, in case it is interrupted and run again. A plain copy of a follower's
directory has the bytes of a survivor that was stopped then, and keeps its tokens as that one does.

**Test.** `TestABackupOnARelayBringsNoRevokedTokenBack` in `test/operations/decisions_test.go`. Seen to fail without the fix.

**Cost.** One note in a seed. A follower that was seeded, and has had no entry since, also ends the tokens if it is promoted.
