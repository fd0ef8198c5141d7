# Its first follower stops an only primary that has one wrong bit in an old entry

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** All rows were whole and served. The first relay made the primary exit, at each start while the relay ran, and so did `gc --full`. The error said to promote a follower, but none could be made.

**Cause.** Whoever read the entry marked the whole store as damaged, and an only voter then exited, since it could not copy afresh. Three earlier fixes had each kept one reader away from such an entry.

**Fix.** No voter exits for damage that it finds while it runs. An only one says `disk` in its status, and goes on with what works.
If the damage is in the log, it prunes the log past it, and is sound again: the readable end of the damaged file is copied to a new one. It is then in the state that follows the promotion of a replica,
so it copies the missing log from its relays, and followers that need more are resynced.

Dropping the whole file would have been simpler, but the newest one has the entries that `undo` and lagging followers need most. Raising the floor would have made the relays prune what may be the only copy.

**Test.** `TestAStoreGoesOnFromTheEntriesAfterTheDamageInItsLog` in `internal/store`, and `TestAnOnlyPrimaryWithADamagedLogServesItsFirstRelay` in `test/operations`.
`TestAnOnlyVoterKeepsItsDamagedDataThoughItHasALearner` demanded the exit. It now demands that the learner joins, and its second half is `TestAnOnlyVoterWithALearnerLeavesAloneWhatItCannotOpen`.

**Cost.** The sound entries before the damage go too, unless a relay has them. Only the change feed could still read those. The gc or query that first meets the damage fails.
