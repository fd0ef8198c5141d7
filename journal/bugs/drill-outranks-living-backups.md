# The backup of a drill outranks all later ones of the living cluster

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, as a lead, at 34803198.

**How it showed.** A backup was tried out on a spare machine, and that copy was seeded to the cluster's path in the bucket. The cluster took a write, and was
seeded again with success. `restore` of the path gave the drill's backup, without that write.

**Cause.** A path stands for its highest position, and a promotion leaps past all that the old epoch will reach.

**Fix.** A `seed` of a node that is current, and in an earlier epoch than the highest backup was when it began, shows that two histories live. It makes its
backup, notes that in `rivals/EPOCH`, and exits with 2. `restore` of the path then refuses while that epoch is the highest, and names both backups.

**Test.** `TestBackupsInObjectStorage` in `test/operations`, seen to fail without the fix.

**Cost.** A few more reads for each `seed`, and one for a `restore`. An old cluster that is seeded once more after a real move makes the path ambiguous too,
until that object is deleted.

**Weighed.** Taking the living epoch would lose the writes of a real promotion whose old primary still runs. Until the cluster is seeded again nothing can be
noticed: a drill and a real restore have then made the same requests with the same bytes.
