# `promote` refuses the crashed voter that has every write, and names a relay that has fewer

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** After a crash the plan gave the position of the store's last flush, called a relay ahead, and so led
to the loss of six confirmed writes.

**Cause.** The plan did not count the Raft log.

**Fix.** The plan [rehearses the Raft log](../rehearsing-a-promotion.md), for a stopped voter and a running one. The
survey asks each running voter for its plan too, so a relay is not promoted past a voter that has more in its Raft log.

**Test.** `TestAWriteInDoubtBelongsToTheNewEpochUnlessANodeShowsIt` in `internal/primary`, seen to fail with the fix
taken out. The script that first showed it passes.

**Cost.** A plan makes hard links of the store's files for a moment.
