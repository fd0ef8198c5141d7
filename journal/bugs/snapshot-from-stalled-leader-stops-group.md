# One stalled disk stops the group, if another voter is taking a snapshot from it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the stated limits, at 34803198. 49fb151c has it too.

**How it showed.** Of three voters, one took a snapshot from the leader, whose filesystem was then frozen. The third was elected, but no write landed and no read was answered
until the disk thawed.

**Cause.** A snapshot stayed with its source, which was alive. Meanwhile the voter took no entries from the new leader, who needed it for a majority.

**Fix.** A voter gives its source up once a third is elected, as for a fetch, and goes on from what it has saved. It drops that source's first copy, which it would
otherwise join again. The replacing of the refs is never interrupted.

**Test.** `TestASnapshotLeavesAStalledLeaderForTheNextOne` in `internal/primary`, seen to fail without either part.

**Cost.** Each change of leader makes a copying voter list the refs again, and lose what it had received and not saved.
