# A backup that is tried out on a spare machine stops the living primaries

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run review of promotion and backups, at 9cc68fa.

**How it showed.** The promoted copy dialled the `voters` in its file. All three stopped for good, and their status said
to empty them.

**Cause.** Any message from a later epoch stopped a voter.

**Fix.** A voter turns away one that dials it from a later epoch. It stops only when a member that it dials itself is in
a later epoch, or a follower of one reports. All advice for a node with another history now says to move its data aside.

**Test.** `TestABackupIsTriedBesideTheLivingCluster` in `test/operations`, seen to fail with the fix taken out. The
script that first showed it passes.

**Cost.** The first frame of a voter's link names its epoch.
