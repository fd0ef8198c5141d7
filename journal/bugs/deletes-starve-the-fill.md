# A stream of deletes keeps a replica from filling a long gap

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A replica with a gap of 110,000 changes fetched nothing while 50 branches were deleted a second.

**Cause.** Each delete restarted a fill that was not yet loading, as that counted as free. Listing such a gap takes longer than the time between two deletes.

**Fix.** A delete during the listing is only noted. While the fill waits for shipments, a restart is allowed once that wait has been as long as the listing. Afterwards the older rationing by bytes applies.

**Test.** `TestNoStreamOfDeletesStarvesAFill`, in `internal/replication/follower`.

**Cost.** A replica may load up to 64 MB more of a branch that was deleted during the listing.
