# One amend made a full replica drop all of main, and its promotion then deleted main

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, on the fixes that followed 49fb151c.

**How it showed.** A replica with 42 MB of main had its disk filled, and one row was amended. It collected all 42 MB.

**Cause.** The first fix for [a replaced branch](replaced-branch-keeps-replica-full.md) also gave up the old target of a
forced ref. No release had that.

**Fix.** A forced ref keeps its latest present commit, like any other.

**Test.** `TestAFullReplicaKeepsABranchThatWasAmended` in `internal/store`.

**Cost.** [A branch that is forced to other data](forced-branch-keeps-replica-full.md) needs room for both, as before.
