# Primaries that all start from old disks confirm a second write at a used position

- **Root:** 2
- **Grade:** 1
- **State:** partly fixed

**Found by** reasoning, and shown by an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** The data directories of all three primaries were replaced by older copies while the followers were
down. A deleted branch showed, and a position was used twice.

**Cause.** A voter asked only the other voters whether its disk was old.

**Fix.** A voter keeps [a milestone](../a-milestone-outside-the-data.md) outside its data directory. If no voter has
that entry, they wait for `promote`. If the milestones are rolled back with the disks and every follower is down, no
evidence is left anywhere, so no fix is possible.

**Test.** `TestVotersThatAllHaveOldDisksWait` in `internal/primary`, seen to fail without the fix.
`TestMachinesThatAreAllRolledBackWholeWait` shows what is left.

**Cost.** One small file is written each second in which the log grows.

**Known issue.** If the machines of all primaries are rolled back whole, or their configuration's directory is
read-only, they take writes on the old data until a follower shows them otherwise. Run `promote` after any such restore.
