# Five ways to land, and one loop

An independent, model-run review found that a statement could be run again from four places, and could land in five ways. Each had been added
for one load, and none had been measured since the others came. The plan was to delete each way that gains under a tenth.
**None does: each gains severalfold under its own load, so all five stay.**

## The ways

`vcs.lander.land` tries them in this order. A scratch build switched each off by itself.

| Way | For | Switched off, that work |
|---|---|---|
| [A place](more-work-in-the-queue.md#second-runs) | the second run of a small write | holds the turn from a head that has landed |
| [The leader's queue](one-queue-for-a-branch.md) | a branch that several voters write | uses its own voter's queue |
| [The voter's queue](one-queue-for-a-branch.md) | a small commit | lands alone. The two ways above need a queue, and go with it |
| Catching up | a big commit, before its turn | replays and ships in its turn |
| Landing alone | a big commit, and whatever no queue can take | queues at any size, without catching up |

Landing alone could not go in any case. An amendment, a commit that depends on other branches and one that has lost four races have no other way.

## The figures

`BenchmarkHotBranch` in `test/operations` has three voters, near or 80 ms apart. Its 24 writers add to a row each, or all to one, for 3 s, and
the sum is checked. Voters, clients and the emulated links shared four cores of a busy machine. The six builds alternated, three runs each.

| Commits a second | All five | No place | No leader's queue | No queue |
|---|---|---|---|---|
| Near: own rows, at the leader | 2,954; 2,558; 2,660 | 2,624; 2,926; 2,662 | 2,246; 2,761; 2,746 | **543; 536; 630** |
| Own rows, at all voters | 2,179; 2,042; 2,160 | 2,172; 2,148; 2,175 | **630; 664; 930** | **411; 425; 441** |
| One row, at the leader | 1,598; 1,613; 1,787 | **369; 430; 421** | 1,515; 1,692; 1,750 | **419; 424; 455** |
| One row, at all voters | 948; 992; 955 | **328; 356; 360** | **382; 379; 374** | **324; 334; 332** |
| 80 ms: own rows, at the leader | 270; 267; 269 | 270; 275; 269 | 271; 268; 267 | **12; 12; 12** |
| Own rows, at all voters | 138; 135; 138 | 135; 135; 137 | **19; 20; 20** | **5; 5; 5** |
| One row, at the leader | 79; 82; 80 | **6; 6; 6** | 81; 81; 86 | **6; 6; 6** |
| One row, at all voters | 24; 29; 26 | **4; 4; 4** | **9; 7; 7** | **4; 4; 4** |

Without the leader's queue, the longest write of own rows at all voters took 707 to 886 ms in place of 34 to 48, and from afar over 6 s in place of 0.6.

These loads never catch up or land alone by size, so those two builds show the noise: from 1,341 to 1,740 where all five made 1,598 to 1,787.
Their load is a commit of 60 MB, while four clients at the leader write other rows of the branch.

| The longest small write, in ms; in brackets the big `COMMIT` | All five | No catching up | No landing alone |
|---|---|---|---|
| Near: the big one at the leader | 103; 46; 50 (1,075; 874; 988) | **809; 961; 693** (955; 1,169; 922) | **555; 548; 660** (785; 673; 837) |
| At another voter | 72; 47; 45 (977; 1,031; 1,305) | **790; 830; 938** (995; 998; 1,240) | 78; 36; 44 (1,451; 920; 1,162) |
| 80 ms: at the leader | 166; 166; 164 (1,802; 1,618; 1,664) | **1,798; 1,561; 1,659** (1,918; 1,676; 1,774) | **1,664; 1,514; 1,605** (1,785; 1,632; 1,727) |
| At another voter | 375; 356; 344 (2,215; 2,200; 2,003) | **1,919; 1,903; 2,032** (2,027; 1,988; 2,180) | 367; 353; 328 (2,437; 2,375; 2,279) |

At a near leader the big commit itself is a fifth faster in the queue, but the others wait ten times as long. At another voter the last column is no
test: a draft that is too big to send to the leader still lands alone. Merges and changesets were not measured.

One load would have misled. Writers of their own rows show no gain from a place, which is worth 4 to 13 times to writers of one row at the leader.

## The loop

`engine.runs.untilFinal` is now the one place that runs a statement again. Its reason is a `rerunReason`.

| Reason | Was in | The next run | Bound |
|---|---|---|---|
| `viewTooOld` | `complete` | has a new view | once |
| `behindInRun` | `executeEarly` | waits for a majority | that run cannot be behind |
| `behindAtCommit` | `Query` | may be early again | 64 runs |
| `clashed` | `Query` | has a place or the turn | 64 runs, or 500 ms if the turn prevents no clash |

The old loops were nested, and the inner and the outer one did not count towards the 64 runs. Now all do. A new view also repeated the statement's
implicit commit and its count of earlier warnings, which now happen once.

The review also asked for one rule for "has left no trace". That does not fit. A clash may follow the implicit commit of a `CREATE TABLE`, which has
written, and an early `CALL dolt_branch` has rows, which are held back. A view that is too old can show at any point of any statement, so only
that reason needs the strict rule. The two reasons for a view that was behind stay apart too, since making the second like the first would add a round trip.
