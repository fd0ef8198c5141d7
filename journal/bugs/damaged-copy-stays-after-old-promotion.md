# In a cluster that was ever promoted, a damaged `MANIFEST` leaves the old files for good

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to promotion and storage, at a88802a.

**How it showed.** After a second such damage, `promote` refused the whole node. It came with 919db80.

**Cause.** `tidyKeptData` counts an unreadable manifest as epoch 0, and renames to a name that can exist.

**Fix.** A node that is past the first epoch keeps its number in the file `EPOCH`, which is set aside with the rest. Data
of an unknown or earlier epoch still stays, under a name that is not taken. Reading the epoch from the log was weighed,
but a log may be pruned, or hold only a resync.

**Test.** `TestDamagedDataFromAfterAPromotionIsDroppedToo` in `test/operations`, seen to fail without the fix.

**Cost.** One small file.
