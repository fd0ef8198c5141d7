# An ALTER TABLE at a follower stops the branch's writers

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** `ADD INDEX` on 12 MB behind 10 Mbit/s kept every writer waiting for 14 s. The longest wait is now 0.3 s.

**Cause.** The follower took the turn, and then sent all chunks again.

**Fix.** The voter keeps a big cargo for the next try, the follower catches up and sends ahead before the turn, and an upload
loses the turn after 2 s: see [a turn is a lease](../a-turn-is-a-lease.md).

**Test.** `TestAVoterKeepsABigCargoForTheNextTry` and `TestAnUploadKeepsATurnOnlyForAWhile`.

**Cost.** The follower notes the address of each chunk that it sends, and keeps its line until the statement ends.
