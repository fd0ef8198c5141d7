# A merge on a connection with a loose bound on staleness misses confirmed writes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [merging a moving source](../merging-a-moving-source.md). No release had it.

**How it showed.** A connection had set `@@relaychain_max_staleness`, and its voter was without a majority for 6 s. Its `dolt_merge`
then answered "merge successful", and lacked a row that had been confirmed on the source 6 s before the call.

**Cause.** Such a voter answers that connection from its own position, and did so for writes too. A merge's entry used to expect
the source's head, which caught that. Now the source need only reach the commit that was read. An older fault had the same
cause: a write that was refused on the old view, or found nothing to change, never learned that the view was old.

**Fix.** A statement that writes asks such a voter for the latest position, as it does on a follower
(`internal/sql/engine/visiting.go`).

**Test.** `TestALooseBoundOnStalenessHidesNothingFromAWrite` in `internal/sql/server`.

**Cost.** On a voter without a majority, such a write fails at its first read, with error 1297.
