# Leads about voters and promotion

This was reasoned, and has not been run.

- `voters` in a configuration overrides the address that `voter add` recorded. So a trial of a backup whose files still
  list the living primaries dials those. They turn it away and go on, and the trial cannot grow until its files are right.

This was seen once, and is not explained.

- `TestAVoterWithNoRoomForASnapshotBesideItsOldDataRecovers` failed after 12 s on a loaded machine, which is before its voter can
  empty itself. The message was not kept. It then passed 24 times, and its first steps alone 52 times.
