# Leads about voters and promotion

This was reasoned, and has not been run.

- `voters` in a configuration overrides the address that `voter add` recorded. So a trial of a backup whose files still
  list the living primaries dials those. They turn it away and go on, and the trial cannot grow until its files are right.

These were seen in an independent, model-run test, and have not been looked into further.

- In a trial of a backup, `voter add` of a name that the copy knew showed the living primary's address, and not the one that was
  given. The learner never joined. That fits the lead above.
- `relaychain_log` with no lower bound gives only what the node has, with a warning. On a new replica that was no rows, where the
  primary gave 68. A range with a lower bound [waits for the log](bugs/filling-node-denies-the-past.md). Doing so here too would
  refuse `ORDER BY position DESC LIMIT 1` on a node that can answer it.

This was seen once, and is not explained.

- `TestAVoterWithNoRoomForASnapshotBesideItsOldDataRecovers` failed after 12 s on a loaded machine, which is before its voter can
  empty itself. The message was not kept. It then passed 24 times, and its first steps alone 52 times.
