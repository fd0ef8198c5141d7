# One wrong byte in an old record of an only primary's Raft log hangs it, and `promote` then drops confirmed writes

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** After a crash and one flipped byte the primary waited for a leader for ever. `promote` then dropped
20 confirmed rows and a delete without a word.

**Cause.** One bad frame condemned the whole log, which was set aside even with nobody to catch up from. `promote` took
a damaged or absent log for an empty one.

**Fix.** Each record has the whole state and replaces the entries from its first on, so the records after the damage are
enough if they reach back to what the store has applied. Then nothing is lost, on any voter. A bad header is passed
over, since each frame repeats the salt, and an unreadable sector counts as damage. Otherwise a lone voter exits and
leaves its log alone. `promote` applies every sound record, also of `raft.old/`, and refuses without `--force` if one
may be missing.

**Test.** `TestDamageToAnAppliedRecordCostsALoneVoterNothing` in `internal/primary`, seen to fail without the fix, and
`TestDamageIsNotTakenForTheEnd` in `internal/primary/wal`.

**Cost.** None.
