# The storms' results for earlier releases

Each of the project's own storms here had 3 voters, 6 relays, 240 replicas and 40,000 branches.

## On release 49fb151c

[`TestStorm`](../docs/promises.md#the-storm) ran once for 5 minutes at `41f60ae8`, on 25 busy cores of one machine, with a change and 900 reads
a second. [Running the checks](../docs/promises.md#running-the-checks) has the command. It had 40,293 confirmed writes and 201,034 answered
reads, gave no wrong answer and lost no write. One of 282,670 reads that were due an answer was refused, for
[a cause that is mended](bugs/latest-read-gives-up-early.md).

Fourteen smaller storms, with a checker that shares no code with this one, had 197,625 requests and 451 faults. They too
gave no wrong answer and lost no write. Three broke "Available". One had
[a cause that is mended](bugs/paused-couriers-make-siblings-stale.md), and two had a region on a line of 2 MB
a second, which is [a known issue](../docs/known-issues.md).

## The long runs

**These gave no wrong answer and lost no confirmed write, but "Available" did not hold in full.** They have not been
repeated since commit `1d120bf`, whose program they checked.

| | One machine | Real machines |
|---|---|---|
| Setup | [`TestStorm`](../docs/promises.md#the-storm) on 32 cores, at a load average of 550 to 790 | `relaychain-check` against 49 virtual machines, in three sites 80 ms apart, with 0.1% loss |
| Faults | 8,223 in 30 minutes, of 27 kinds | 1,128 in 15 minutes: kills, stops, pauses, power losses, partitions and wipes |
| Answers a second | about 4,000 | 50,250 |
| Largest commit | 5 MiB | 40 MiB |
| Confirmed writes; refused; unknown | 71,467; 12,489; 445 | 95,745; 7,374; 48 |
| Answered reads; refused, mostly by nodes that were struck | 7.7 million; 240,243 | 48.2 million; 367,639 |

| Promise | Checks on one machine | On real machines | Violations |
|---|--:|--:|--:|
| One history | 3,200,569 | 2,246,453 | 0 |
| Never backwards | 4,865,591 | 4,353,102 | 0 |
| Deleted stays deleted | 2,167,641 | 1,264,615 | 0 |
| Exactly-once feed | 1,031,832 | 981,172 | 0 |
| The change feed's rows | 4,008 | 882 | 0 |
| Whole data | 4,227,232 | 4,042,586 | 0 |
| Bounded staleness | 4,865,591 | 4,353,102 | 0 |
| Minimum position | 199,221 | 130,374 | 0 |
| `latest` | 165,238 | 106,146 | 0 |
| A session reads its writes | 6,856 | 12,834 | 0 |
| A transaction reads one position | 4,071 | 1,334 | 0 |
| Confirmed is saved | 68,521 | 92,691 | 0 |
| Only what was sent, once | 68,672 | 92,708 | 0 |
| No lost update or namesake | 8,518 | 13,000 | 0 |
| Linearizable | 179,356 | 168,609 | 0 |
| Imports, merges and tags | 506 | 410 | 0 |
| Big commits | 6,747 | 3,933 | 0 |
| Writers take turns | 6,960 | 7,671 | 0 |
| Locks | 5,601 | 12,121 | 0 |
| Foreign keys | 4,060 | 1,345 | 0 |
| No value is generated twice | 3,219 | 6,630 | 0 |
| The default branch | 670 | 507 | 0 |
| Clones and pushes | 37 | not checked | 0 |
| A mirror | 6,677 | not checked | 0 |
| Rights and protections | 1,351 | 1,828 | 0 |
| Available | 5,785,099 | 42,048,405 | **16** on one machine; [0 after a correction](#where-availability-failed) on real ones |
| Recovers | 249 | 249 | 0 |

"No echo", "nothing needed is pruned", `keep` and siblings have no count of their own: a wrong answer would count against
one of the others. Clock jumps, and full or damaged disks, were only on the one machine.

Shorter checks ran at `ea60604`, two small changes earlier. The storms on lossy links and with four promotions in a row
passed, and so did the upgrades of loaded clusters from both releases. One with five voters failed, when a replica was
killed from outside the test. It passed when it was run afresh at `168a394`.
[The journal](the-storm.md#the-final-check) has those runs, and the earlier results.

## Where availability failed

| Reads | Run | What happened |
|--:|---|---|
| 3 | one machine | The leader's links were 400 ms late and capped at 100 KiB a second, for 9 s. A sound voter could not catch up within 5 s, and gave error 1297. Such a leader is now [replaced](../docs/internals/primary-group.md#elections) |
| 13 | one machine | A replica took over 15 s for a check of a release, which is dozens of queries, while it answered its other reads. Nine of these were on replicas that keep some data or none. The likely cause is reading through on an overloaded machine, but that is not shown |

On real machines, the first judgement found 1,691 refused reads. Each came less than 0.1 s before the noted time of its
own node's kill, stop or wipe, on a machine whose clock was ahead of the checker's by more than that gap. With the
faults' times corrected by the measured offsets, the same record has none.
[The journal](real-machines.md#promises-under-the-full-query-load) has the details.

## On release 62e3f35c


**No run gave a wrong answer or lost a confirmed write, but "Available" did not hold in full.** The [known issues](../docs/known-issues.md) have the
bugs that other tests found. These runs are of commit `6290ba6a` unless they name another, and shared one machine with 32 cores.

| Run | Faults | Confirmed writes | Violations |
|---|--:|--:|---|
| A relay 90 s behind, pruning under absent replicas, diamonds and a cycle, at full size | 42 | 64,412 | 0, in 1.1 million answered reads |
| [`TestStorm`](../docs/promises.md#the-storm) for 5 minutes, at full size, of `67d19667` | 1,134 | 40,301 | [11 of availability,](bugs/voter-lags-in-storm-at-size.md) in 349,189 requests that were due an answer |
| An outside storm on proxies, for 30 minutes | 840 | 114,962 entries | One `voter replace` took over 60 s |
| The same on real packets, with near voters | 143 | 10,110 | 0 |
| With far voters | 127 | 6,725 | 0 |
| On proxies, with five voters and two promotions | 71 | 11,476 | 0 |
| With disks that stall, fail, fill and lose power | 63 | 5,357 entries | 4 late answers, while [the sound voters' disks were slow](bugs/failing-disk-delays-big-commit.md) too |

Full size is 3 voters, 6 relays, 240 replicas and 40,000 branches, with a change a second. The outside storm has 22 or 24 nodes, runs for 150 s unless it says otherwise,
and shares no code with the project. [The journal](the-last-check-of-the-fixes.md) has the details, two false alarms of its checker, and the upgrades under load.

The only run on separate machines is [of commit `1d120bf`.](results-of-earlier-releases.md#the-long-runs)
