# A leader with damaged refs and a voter with an empty disk wait for each other

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core. At 49fb151c the leader emptied itself, and the group stopped.

**How it showed.** One bit of the leader's refs had rotted, and another primary started empty. The group stayed at one sound copy for good.

**Cause.** Snapshots come only from the leader. A damaged voter gave up the lead only once a majority without it was sound.

**Fix.** A damaged leader offers the lead to a sound voter each second, and goes on voting.

**Test.** `TestADamagedLeaderLetsAnEmptyVoterCopyFromASoundOne` in `test/operations`.

**Cost.** One handover.
