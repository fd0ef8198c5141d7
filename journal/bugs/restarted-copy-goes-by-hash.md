# A relay that is restarted in its first copy loads all the rest by hash

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication, at 41a8bc7. 9cc68fa has it too.

**How it showed.** A relay that was killed every 4.5 s had not copied 48 MB after 10 kills and 141 MB.

**Cause.** The fill begins before any upstream is connected. With no source it skipped the copy and began a load by hash,
which a chunk from the disk cache kept alive until the link was up.

**Fix.** A fill that is due for a copy and has no source fails, and is tried again.

**Test.** `TestACopyThatHasNoSourceYetDoesNotTurnIntoALoadByHash` in `internal/replication/transfer`. Seen to fail without
the fix. The script passes.

**Cost.** A long gap is not filled from the disk cache alone while no upstream is in touch.
