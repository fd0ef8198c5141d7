# The check of the seventh release

An independent, model-run test listed the promises from the task and the manual, and ran the real program against them. Its storm shares no code with the project.
It has 3 or 5 voters, 6 relays in a chain, a diamond and a cycle, and 13 replicas. Its checker rebuilds every commit from the change feed, and holds each request and reply against that.

**No run gave a wrong answer or lost a confirmed write.** It found two bugs. [The first `gc --full` could leave a deleted commit,](bugs/erasure-races-a-shipments-lease.md) which is mended.
[A commit at a follower once got an internal error,](bugs/followers-commit-panics-in-vetting.md) which is mended too.

The 462 scripts of earlier bugs ran twice. At `f35fca78` three failed. [A stuck disk kept a branch's turn again,](bugs/stuck-disk-keeps-turn.md) which is mended. Two lower a running primary's limit on its data segment,
below the heap that it has mapped ahead, and that ends it. **Those two still fail as they are written,** and the changelog names that case. They pass if the limit is also set before the start, which a second reader found as strict. At `b9fdf417` the other 460 passed.

## The runs

Two or three ran side by side on one machine and one disk, each on 4 to 12 cores, and at times beside other tests. All but those with promotions pruned after 6 s.

| Run | Commit | Seconds | Faults | Confirmed writes | At followers | Checks | Cores busy | Violations |
|---|---|--:|--:|--:|--:|--:|--:|---|
| Proxies | `df6a22aa` | 150 | 78 | 12,576 | 1,413 | 902,084 | 93% | 0 |
| Real packets, far voters | `df6a22aa` | 130 | 121 | 5,591 | 708 | 436,543 | 85% | 0 |
| Real packets, near voters | `df6a22aa` | 90 | 76 | 5,076 | 582 | 371,684 | 78% | 0 |
| Only slow disks and starved nodes | `df6a22aa` | 130 | 56 | 9,474 | 1,164 | 706,964 | 97% | 1 late page of the feed |
| Failing disks, and two reboots with `trust_disks` | `df6a22aa` | 130 | 66 | 8,414 | 1,016 | 626,133 | 89% | 1 internal error |
| Five voters, two promotions | `df6a22aa` | 130 | 59 | 7,969 | 882 | 574,836 | 89% | 3 false alarms |
| A rush, of up to 124 commits a second | `df6a22aa` | 80 | 56 | 11,374 | 850 | 746,296 | 94% | 0 |
| Trial without faults | `ce9e94da` | 20 | 0 | 1,279 | 178 | 104,136 | 98% | 4 queries of a table that the storm had forgotten to make |
| Trial with failing disks | `ce9e94da` | 75 | 37 | 5,635 | 624 | 418,687 | 88% | 0 |
| Trial on real packets | `ce9e94da` | 35 | 33 | 1,702 | 216 | 144,133 | 95% | 0 |
| Trial with two promotions | `ce9e94da` | 35 | 15 | 957 | 115 | 85,913 | 96% | 0 |

Each run of `df6a22aa` had at least 45 commits a second in its busiest 10 s. A further run hunted for the internal error, with a build that prints its stack and 15 more writers at followers: 6 faults, 15,524 confirmed writes, 9,982 of them at followers, 971,136 checks, cores 87% busy, and no violation.

**The late page.** A consumer that waits 3 s got no answer from a voter that was itself stopped for most of each tenth of a second. Five other pages there took 2.1 to 3.0 s. That voter had just handed over the lead.
"Available" is promised only of a node that is sound itself, so this breaks the storm's rule and no promise.

**The false alarms.** Near a promotion the checker took any request for one that might have landed, even a merge that was refused for its conflicts. Twice it gave such a merge an entry of 30 s or more later.
At each of those entries, a merge of the same branches with a winner had just ended with an unknown outcome. A refused merge can now be the author of no entry.
And `USE` at a follower with `accept_writes` missed a branch that was 5 ms old. Outside a transaction that is a follower's plain read, and it is now held to `max_staleness`.
That is laxer than the rule for a voter, which it had been given by mistake. With both changes the same record has no violation.
A second reader found the first stricter than before, and the second too lax: a plain read must also not go back, or miss what `wait` has seen. With those bounds added, the three records that were kept,
this one among them, have no new violation. That reader also noted that other refused procedures can still pass for an entry's author near a promotion, and that nothing checks a refused merge for a real conflict.

**The upgrade from 0.6,** by the changelog's steps, has 66 checks. No confirmed write was lost.

| To | The old primaries were | Confirmed writes | Writes paused | Result |
|---|---|--:|--:|---|
| `ce9e94da` | stopped | 11,421 | 10.7 s | all hold |
| `df6a22aa` | stopped | 13,506 | 5.4 s, of which 5.1 s for 0.6 to stop | 63 hold. Three did not run, since 0.6 refused to back up a relay that was filling in |
| `df6a22aa` | killed | 12,684 | 0.4 s | One failed: a writer that sleeps for 0.7 s slept through the restart, and found its old connection closed |

The data of 0.6 was missing from `TestDataOfAnEarlierReleaseOpensWhole`, which now has all six releases.

**The set scenes** have 17 checks, which held in one run of `df6a22aa`. At `ce9e94da` that of erasure failed in 9 of 14.

## What was added to the storm

| New | How it is judged |
|---|---|
| Five followers with `accept_writes`, one of which keeps nothing | by every check of a voter's writes |
| A node with a small share of one core, one that is stopped for 60 to 85 ms in each 100, and a disk that stands still for 50 to 500 ms at a time | They excuse nothing, not even at their own node. Only a refusal, an answer after 12 s, or 5 s without any write counts, so the gains in delay were not checked |
| Merges of busy branches, with `--ours`, `--theirs` or neither | each cell of every table, three ways |
| Windows of a map during edits | points against the rebuilt commit, and 4,000 lines against a scan at the same position |
| An `expire` rule of 6 s, with a protected branch and a tag that match it | by the times of the entries |
| Publications, also at followers | their rows and their only parent |
| `gc --full` throughout, and on every node at the end | Each file is searched for random bytes of deleted branches, and for those of a row that is kept |
| Voters that all lose `/dev/shm` and their unsynced writes, while one stays down | With `trust_disks` the other two must go on |

**Two rules of the checker were out of date,** and were replaced before the first run. A second reader found both replacements as strict.

| It demanded | It demands |
|---|---|
| that a merge takes its source as that is when the merge lands | The commit that the merge names as its parent was the source's at some time since the request began, and the source still has it. That is the promise as it now stands |
| that `--theirs` takes whole rows, in six tables | It takes just the cells that conflict, in all tables, and a merge without a winner has no conflict |

For the second, each write to the table of points now changes all its derived cells, so that a mixed row can still be told from a torn one.

**The checker can still fail.** A sound record was spoilt in 29 ways, nine of them new, and each was caught. At the first try, a merge of a stale source was caught under another rule than the one expected:
as an entry that nobody had asked for. That is now the expectation.

## Which promise was checked by what

| Checked by | Promises |
|---|---|
| Every storm | one history; never backwards; deleted stays deleted; exactly-once feed, and its rows; nothing needed is pruned; whole data; bounded staleness; minimum position and `latest`; the past; a transaction reads one position; `keep`; `wait`; confirmed is saved; only what was sent; no lost update or namesake; linearizable; imports, merges and tags; big commits; writers take turns; locks; foreign keys; generated values; undo; available; recovers; writes at followers; merges by cell; publications; expiry |
| Some storms | erasure; promotion; a full disk; `trust_disks`; slow nodes |
| In part, by every storm | no echo, but not that idle traffic falls; a session reads its writes, only as `last_write`; tokens, only that joined replicas serve; a protected ref, only against expiry |
| Set scenes | `bootstrap`, with three at once, and after the loss of all volumes; erasure of seven kinds of data, and from a new backup; a publication has no history and only the named tables |
| The upgrade | a backup; stored data; users and a protection outlast it |
| **Nothing here** | clocks need not agree, also for expiry; siblings and relays cannot lie; dumps; the default branch; clones and pushes; mirrors; rights and grants, also on a publication; a row that was changed and changed back; named locks at followers; merges of JSON keys and of schemas; 240 replicas, 40,000 branches, 90 s of lag and three days away |

Against 0.6, the limits of five promises have grown. Four are a merge's source, `trust_disks`, transactions at a follower with `accept_writes`, and reads under a read lock.
The fifth is that [a read can fail at once](bugs/lagging-voters-say-chunks-are-gone.md) if it reaches only primaries that are catching up. Whether 0.6 did that too was not tried.
