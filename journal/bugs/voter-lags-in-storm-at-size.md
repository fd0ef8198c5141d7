# A voter with a very slow disk falls behind and refuses requests

- **Grade:** 3
- **State:** fixed

**Found by** `TestStorm` with 240 replicas and 40,000 branches, at 6290ba6a.

**How it showed.** A voter that no fault was striking said for some seconds that it had not caught up with the leader. No answer was
wrong. One schedule gave 61 and 13 violations of availability at 6290ba6a, 3 at f34dee62 and 11 at 67d19667. With its own test,
49fb151c had 1, a read that timed out at the same voter. Each run had 249 nodes on at most 26 cores, at load averages of up to 580.

**Cause.** The storm's first fault of a disk moves that voter to a loop device for good. Its median read then takes 1.3 s instead of
0.04 s, while the other voters' stay as they were. A voter applied only what was on its own disk, so the
slowest reads pass the 5 s that one may wait. In the simulator, a voter whose syncs take over 2 s also falls ever further behind 400 kB
of writes a second: it drops the entries that come meanwhile, and its window stays small. Without the window it keeps up, so that part
is a regression. It was not shown that the storm meets that part.

**Fix.** Mending [two](busy-voter-stalls-at-cut-link.md) [faults](slow-disk-voter-never-catches-up.md) of the window was not enough. A voter now
[applies what a majority has,](../confirming-at-the-majority.md) and takes entries while its disk is slow. The storm with 240 replicas has not been run since, so "fixed" holds for this cause in the simulator and on a small cluster, and it is not shown that the storm had no other.

**Test.** `TestAVoterWithASlowDiskCatchesUpWithManyWrites`, in `internal/primary/consensus`, and `TestASlowDiskAtTheLeaderDelaysNoWrite`, in
`internal/verify/sim`. Each had an expected failure.

**Cost.** A voter keeps up to 256 MiB of entries that its disk lacks.
