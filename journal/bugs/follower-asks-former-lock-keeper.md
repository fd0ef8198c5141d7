# A follower keeps asking the former keeper of the named locks

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** After primary-1 was removed and added again, a follower gave 1290 for as long as a client kept asking.

**Cause.** A follower asked who keeps the locks only when it dialled, and each refusal renewed the idle line.

**Fix.** The voter says that the errand was misdirected. The follower then closes its idle lines, dials again and repeats it
(`replication/uplink/visit.go`).

**Test.** `TestAFollowerLooksForTheVoterThatKeepsTheLocksNow`.

**Cost.** None.
