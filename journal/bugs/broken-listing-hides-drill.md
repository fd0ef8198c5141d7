# A listing that breaks off lets a drill's backup stand for the cluster

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A drill's copy had been seeded to the cluster's path. One listing of the cluster's next `seed` broke off, and it ended with 0. `restore` of the path then gave the drill's old data.

**Cause.** The search for the highest epoch dropped every error, so that a damaged list would not fail a seed.

**Fix.** Only a list that is absent, or that was read twice and is damaged, is passed over, and the search goes on below it. Any other error fails the seed. A listing that breaks off is asked for again, as one that stalls is.

**Test.** `TestBackupsInObjectStorage`, in `test/operations`, which breaks each request of a `seed` and of a `restore` in turn, in three ways. `TestAPullThatBreaksAtAnyPointNeverCallsAChunkMissing` does the like for a pull.

**Cost.** None.
