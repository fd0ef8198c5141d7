# A big commit is refused after two voters have had a mishap each

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a storm with 240 replicas, in one of 44,206 writes that were due an answer.

**How it showed.** A `LOAD DATA` got error 1297 after 3.1 s: "no majority of the voters could copy the commit: EOF, EOF".

**Cause.** The first guess was a pooled connection to a voter that had restarted. There is no pool: a bare EOF can only come from a
connection that was dialled for this commit and then ended. By the storm's log, whose clock can be matched only to within
seconds, one voter's links broke for 0.7 s, and the other was killed 2 s after they had healed. Each voter was asked once, and its
failure counted until the end. So two faults in turn looked like the loss of the majority. One brief fault beside a
stuck voter did the same, after 30 s.

**Fix.** A voter is asked until it has the chunks. It counts against the write only while it is known to fail: between a dial
that failed, or its own refusal, and the next try. A connection that broke off proves nothing. After a refusal the pause is as long
as the try took, since a full disk throws its download away. With no majority the write is still refused at once.

A fixed number of rounds, each begun when too many have failed, would have been shorter. It leaves the case of the stuck voter.

**Test.** `TestABigCommitOutlastsLinksThatBreakOneAfterAnother` in `internal/primary`, which gives the storm's very message without the fix.
