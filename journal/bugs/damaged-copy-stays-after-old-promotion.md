# In a cluster that was ever promoted, a damaged `MANIFEST` leaves the old files for good

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of the fixes to promotion and storage, at a88802a.

**How it showed.** After a second such damage, `promote` refused the whole node. It came with 919db80.

**Cause.** `tidyKeptData` counts an unreadable manifest as epoch 0, and renames to a name that can exist.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.

**Known issue.** After any promotion, a node whose `MANIFEST` was damaged keeps `data/damaged*` for good, and a second time
`promote` refuses it. Remove those once the node is whole.
