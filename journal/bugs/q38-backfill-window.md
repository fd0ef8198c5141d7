# A backfill holds 64 records in memory, whatever their size

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** The window was a count.

**Fix.** It keeps the latest 8 MiB of those, or one record. What one entry decodes to is bounded by the size of an
entry.

**Test.** `TestAWindowOfABackfillIsBoundedInBytes` in `internal/replication/transfer`. It tests a new function, so it
was not run without the fix.

**Cost.** Large entries may be read more than once.
