# An election soon after a replica's orderly stop fails a sound dump

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the roll call of [parallel-dump-still-torn](parallel-dump-still-torn.md), at 431789e5. No release has it.

**How it showed.** A replica stopped 4 s before the lock. The leader died, and `UNLOCK TABLES` got error 1213, because that replica did not answer.

**Cause.** The new leader had not heard the goodbye, and took the replica for one that was cut off.

**Fix.** It reads the goodbye from the roster. The opposite gap is closed too: a leader tells the next when a joined replica that has left last served.

**Test.** `TestANewLeaderKnowsThatAFollowerWhichSaidGoodbyeServesNoMore`, seen to fail.

**Cost.** If the stop was under 3 s before the election, the new leader cannot tell that it came before the lock, and the dump still fails.
