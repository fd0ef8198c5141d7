# `verify --config` on a crashed voter deletes the chunks of a confirmed commit

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** A voter crashed with a big commit's entry only in its Raft log. `verify` met damaged garbage, ran a
full pass, removed the commit and said that the data was whole.

**Cause.** A running voter leases what its Raft log needs before any pass. `verify` opened the store alone.

**Fix.** If the Raft log of a stopped node may have a write that the store lacks, no pass runs. `verify` then reports
the damaged chunk, and says to start the node and verify it there. Leasing only what the writes need would mean applying
them first, since each bundle builds on the one before, and a check should not do that.

**Test.** `TestAStoppedVoterCollectsNothingWhileItsRaftLogHasWrites` in `internal/primary`. It calls a new function, so
only the original script was seen to fail.

**Cost.** Damaged garbage on a crashed voter counts as a problem until the voter has run.
