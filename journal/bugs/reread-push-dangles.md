# A push that must read the root again fails if a collection runs meanwhile

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at adbe729a. 9cc68fa has it too.

**How it showed.** At `min_history = 1s`, 11 of 78 pushes of a deleted branch's commit over a link of 120 ms ended with "dangling
references". Nothing changed, and the next push worked.

**Cause.** After a refused `Commit`, Dolt reads a new root and asks again whether its head is here. Only the connection's
[present session](push-loses-head-to-collection.md) counted for the answer, and that was the new one.

**Fix.** From a refused `Commit` until one succeeds, the session at which the push began counts too, and the connection's questions keep it
alive. Counting every session would promise chunks that nobody keeps until the push ends.

**Test.** `TestAChunkThatAPushWasToldIsHereStaysSoAfterARefusedCommit` in `internal/dolt/remote`, seen to fail without the fix. The script
passes, with 82 pushes.

**Cost.** None.
