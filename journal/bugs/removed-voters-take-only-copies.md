# `voter remove` can leave a confirmed commit on one voter of three

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of storage and pruning, at 9cc68fa.

**How it showed.** Two of five voters were still fetching a commit when two that had it were removed. Losing the third
holder lost the commit and stopped the group.

**Cause.** A voter acknowledges committed entries without their chunks, and a removal counted the voters in touch and
not those with the data. A learner's promotion had the same fault: it can make two holders of three into two of five.

**Fix.** Before any change of voters the leader notes its commit index, and waits until a majority of the voters that
the change leaves has applied that far. It asks them with the probe that a restart uses, which every release answers. An
operator's removal is refused after 2 s, and names those that are behind.

**Test.** `TestARemovalWaitsUntilTheRestHaveTheData` in `internal/primary/consensus`, seen to fail without the fix.

**Cost.** A change of voters takes one more round trip, and waits for a big commit to arrive.

**Tries that failed.** Two others were weighed and not built. A follower could hold back the change's entry until it has
all data, but no write passes while a change is pending. Waiting until the voters have applied the very last entry never
ends under steady writes.
