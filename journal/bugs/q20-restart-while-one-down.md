# With one voter of three down, a restart of another stops the group

- **Root:** 10
- **Grade:** 3
- **State:** open

**Found by** a model-run review of the design, and then a script, at 9cc68fa.

**How it showed.** Two voters ran with sound disks, and took no write until the third was back.

**Cause.** [A disk cannot tell that it is old](../a-disk-cannot-tell-it-is-old.md). Say that B restarts and reaches only
A. B may have committed an entry with C while A was cut off, and then have been rolled back. A and B then see just what
they see when C is merely down. If they went on, they would lose that entry. So after a crash no rule can let them,
unless it trusts the disk. The file `relaychain.toml.reached` lags by a second, and goes back with a whole machine, so
it may only add reasons to wait.

**Fix.** None. A clean stop could be vouched for, and that was worked out on paper but not built. The voter would write
a random token to its disk, and leave it with exactly one other voter, which honours it once and only from memory. That
witness must drop the token whenever the voter could have come back in another way, which a leader's vouching does not
tell it today. With five voters the other ways need not pass through the witness at all. A mistake there would cost
confirmed writes, and the gain is only availability.

**Test.** `TestTwoVotersOfThreeGoOnAfterOneOfThemRestarts` in `internal/primary/consensus/restart_test.go`, marked as
expected to fail.

**Known issue.** With three voters, if one is down and another restarts, the group stops until the third is back or you
`promote`. Replace a dead voter before you restart another, or run five.
