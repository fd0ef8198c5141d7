# `AS OF` a recent time fails on a replica whose relay was just paused

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run storm, at 458ada4. Release 9cc68fa asked the leader no such question.

**How it showed.** The read waited 10 s and got error 1297, although the replica had moved to its other relay within a
second. A `latest` read of the same instant was answered then.

**Cause.** The question whether a write is still landing went to the parent of that moment, and nothing put it again
when the parent changed.

**Fix.** A question that changes nothing, which the cluster's status is too, is put again to each new parent, and the
first answer counts. Calling off the earlier one was simpler, but a distant node whose parent keeps changing might then
never be answered.

**Test.** `TestAReadOfThePastAsksAgainThroughANewParent` in `internal/replication/follower`. It fails without the fix.

**Cost.** One more call for each change of parent during a question.
