# The storm: faults on every way that data moves

**Problem.** `TestNemesis` found nothing at full size, and ordinary use then found dozens of faults. It has small rows and fast links. It turns
discovery off, since a borrowed upstream would go round its proxies, and it accepts any refused read. So shipments, siblings, caching nodes and
queued writers had met random faults in the simulator at most, and a node could have refused reads for most of a run.

## Choices

- **A second test.** The nemesis keeps its faults, seed and workload, so its results can still be compared. `TestStorm` shares its code.
- **Every node dials through a SOCKS gateway,** which makes a link's proxy when it is first used, with any fault that is in force. All that a node
  sends shares one cap, since an upstream forms no chain on a fast link. Replicas sent each other from 23 MiB to 1.8 GiB in a run.
- **Big commits describe themselves.** Each replaces or stamps all rows of a table, so a reader needs one count and one checksum to know that it is whole.
- **A transfer takes all that an owner has** from one of three accounts. Two of them write different rows, so the total alone would hold without locks.
  With `FOR UPDATE` taken out of the client, 15 s without faults gave 7 violations, so the check does depend on the lock.
- **Availability needs no map of links.** A follower can borrow any voter, so the only excuses are its own outage and the loss of a majority, each with 5 s of grace.
  `max_staleness` is 10 s, since the nemesis's 3 s is about what the docs allow for leaving a silent upstream. That left two thirds of the reads to be judged in the large runs.

## Runs

All were on one 32-core machine that other work kept at a load of 30 to 130.

| Seed | Voters, relays, replicas | Largest commit, MiB | Seconds | Faults | Reads judged for availability | Violations |
|---|---|--:|--:|--:|--:|--:|
| 2 | 3, 2, 12 | 40 | 180 | 252 | 66,895 | **9** |
| 3, with Dolt | 5, 4, 20 | 2 | 180 | 342 | 63,900 | 0 |
| 4, a hold of 5 s | 3, 1, 20 | 13 | 180 | 300 | 64,935 | 0 |
| *After the fix* | | | | | | |
| 2, its schedule repeated | 3, 2, 12 | 40 | 180 | 252 | 66,571 | 0 |
| 5 | 5, 6, 36 | 5 | 200 | 450 | 177,797 | 0 |
| 6, with the race detector | 3, 1, 10 | 2 | 100 | 108 | 7,798 | 0 |
| 1, on two cores | 5, 2, 8 | 5 | 40 | 63 | 10,494 | 0 |
| 9, mostly links, kills and pauses | 3, 2, 8 | 36 | 200 | 278 | 47,591 | 0 |
| 10, 5,000 branches and a hold of 5 s | 3, 6, 50 | 1 | 150 | 366 | 279,039 | 0 |

No run gave a wrong answer or lost a write. The faults that were aimed at siblings found nothing, nor did a reading of their code.

## A voter waited for a dead origin

In seed 2, one voter of three was killed, and another then refused reads for 10 s. The group confirmed no write for 9 s. The nemesis would have passed that.

A voter took a shipment only from its origin. Once the two others had the commit, its entry reached the third, which waited for its own copy before
it fetched anything else. That copy retried the dead origin until it had stalled for 10 s. A slow origin was worse, since it never stalls.

Now a fetch for the log turns the shipment to the voter that sent the entry, at the same offset. The fetch also ends when another voter is elected,
since the dead origin may have been the leader. `TestAVoterTakesTheRestOfABigCommitFromAnother` has an origin that is slow or dies, and a leader that dies or is
paused. All four failed before. The repeated schedule proves less, since its commits fall at other moments.

One case is left, from reading the code. If a shipment lacks a delta's base, the voter pulls that chunk from the origin, and a fetch for the same commit
waits for that pull. An origin that hangs at that moment costs the pull's timeout. No run met it.

## The long run

**240 replicas did not fit.** The test holds two sockets for each proxied connection, and may open 20,000 files, a limit that could not be raised. A rehearsal
ran out after 9 s of faults, with 6,718 connections and 2,893 listeners that nothing dialled. Without the listeners a second ran out after 56 s, just after the leader
was lost. A third, of 60 s with 120 replicas, passed. So the long run has 120, and its other flags were not changed. It used up to 13,102 files.

**The second rehearsal found a violation of "writers take turns".** One autocommit `UPDATE` of 619 checks got error 1213. If a statement could not start its second
run, its client was told of the clash and not of the cause. `0c24a8a` mends that, and `TestAStatementThatCannotRunAgainSaysWhyAndReportsNoClash` failed before it.

**The long run, at `0c24a8a`, failed with 475 violations of "available"** and none of another promise. It was not repeated. [Its counts](#the-counts-at-0c24a8a) follow.
Other tests shared the machine in minutes 0 to 6 and 9 to 14 of the faults. That does not explain the late reads: the six spans of five minutes had 4, 11, 24, 33, 22 and 30 of them.

- **Lists of branches.** The first guess was overload, or a starved checker. But the `mysql` client, tried on 20 replicas during the run, also waited over 16 s on five and 13 s on one,
  and 0.3 to 1.3 s on thirteen; one refused. The three that were slow again a minute later kept some refs or none. `dolt_branches` loads every head commit, one by one, even for
  `name` and `hash`. That cause is from reading the code, and is **not mended**. The cure would be to load no commit for those columns, and to read ahead for the others.
- **Checks of releases.** One check has 15 s for about 50 queries. In the first nine minutes a `latest` read took 0.65 s on average, and the nodes that were late answered
  all their other reads, about 300 each, meanwhile. So overload is likely, but not shown.
- **Nodes that started afresh.** Each had logged damage to its data directory. The judge's excuse ends 5 s after a byte is flipped, and a collection may find that byte much later.
  The judge was left as it is.

### The counts at `0c24a8a`

The counts are from one run of `TestStorm` at commit `0c24a8a`, with the flags of [the present run](../docs/promises.md#running-the-checks) but for the replicas: 3 voters, 6 relays,
120 replicas and 40,000 branches, under 30 minutes of random faults on one 32-core machine, at a load average of about 200.
**The run failed: "available" does not hold in full.** It found no wrong answer and no lost write.

It had half of Ferngate's replicas, since the proxies for 240 need more than that machine's limit of 20,000 open files.
A failed run does not go on to verify the nodes' disks.

- **140,121 writes**, of which the first 40,000 made the branches before any fault. 16,025 were refused, and 541 had an unknown outcome.
- **4,990,487 reads.** 150,483 were refused or got no answer, and one failed on a damaged disk.
- **6,733 faults**, on every role. They included 275 pauses, 269 power losses, 764 partitions,
  775 late, capped or slow links, 1,094 wiped, old, full or damaged disks, and 250 changes of `keep`.

| Promise | Also checked by | Checks | Violations |
|---|---|--:|--:|
| One history | `ARestoredPrimaryIsCaught`, `PromoteAfterTheMajorityIsLost`, `AnotherClustersNodeIsNamed` | 3,506,390 | 0 |
| Never backwards | `AFollowerRecoversByItself` | 4,840,003 | 0 |
| Deleted stays deleted | `DeleteAndRecreateBehindALaggingRelay`, `FollowersPastTheirHoldAreResynced` | 2,287,696 | 0 |
| Whole data | `PrunedChunksComeBack`, `FlippedBytesAreNeverServed` | 4,241,979 | 0 |
| Confirmed is saved | `AMajorityThatForgotAnEntryDoesNotGoOn`, `AllVotersLosePowerAtOnce`, `EveryVoterCanBeWipedInTurn` | 91,800 | 0 |
| Only what was sent, once | `WritesResumeAfterTheLeaderDies` | 91,923 | 0 |
| No lost update or namesake | | 14,147 | 0 |
| Linearizable | `VotersAreAddedReplacedAndRemoved` | 223,929 | 0 |
| A session reads its writes | | 12,412 | 0 |
| Imports, merges and tags | `SmallWritesPassALargeImport` | 392 | 0 |
| Clones and pushes | | 43 | 0 |
| Exactly-once feed | `ADiamondAppliesEachEntryOnce` | 1,218,784 | 0 |
| Bounded staleness | `ADeposedLeaderGivesNoProofAndNoRead`, `ARingFallsToHeartbeats`, `ServingWithoutProofSaysSo` | 4,840,003 | 0 |
| Minimum position | | 202,328 | 0 |
| `latest` | | 182,873 | 0 |
| Big commits | `AVoterTakesTheRestOfABigCommitFromAnother` | 6,195 | 0 |
| Available | `ReplicasBorrowARelayAndGiveItBack`, `ReplicasLeaveARelayThatLags` | 3,578,212 | **475** |
| Writers take turns | `ACrowdOnOneBranchOutlivesItsLeader`, `LongStatementsFinishBesideWritersOnOtherVoters` | 10,602 | 0 |
| Locks | | 8,633 | 0 |
| A transaction reads one position | | 6,091 | 0 |
| No value is generated twice | `VotersThatInsertAtOnceGiveNoValueTwice` | 4,700 | 0 |
| The default branch | | 766 | 0 |
| Recovers | `ADamagedOrphanDoesNotStopTheGroup`, `ADuplicateIdentityIsRefusedByName` | 129 | 0 |

The other promises have no count of their own. Wrong bytes from a sibling or a cache would count against "whole data".

| Promise | Checked by |
|---|---|
| Nothing needed is pruned | `ReplicasReturnAfterThreeDaysOfChurn`, `ASlowFirstCopyOutlastsCollection`, `LongQueriesOutlastTheirBranch`, `TombstonesLeaveNothingBehind` |
| No echo | `ARingFallsToHeartbeats`, `ADiamondAppliesEachEntryOnce`, `APrimaryRefusesToFollow` |
| Clocks need not agree | `ClockJumpsEndNoHoldAndKeepNoProofAlive`, and the storm's clock jumps |

The tests named are part of `make test`, scaled down. They were not run at full size at this commit. Later commits changed SQL expressions and the dashboard.

On 49 virtual machines in three sites, with all 240 replicas, 40,000 branches and 50,000 queries a second offered beside it, 15 minutes of `relaychain-check`
at `0c24a8a` found no violation in 11,204,714 checks, under 1,423 faults. That run did not judge availability or the answers to those queries, and had no clock jumps and no full or damaged disks.

#### Where availability failed

| Reads | What happened |
|--:|---|
| 99 | A list of all 40,000 branches took over 15 s. At that commit `dolt_branches` waited for each head commit in turn. It now [prefetches them](../docs/guides/sizing.md#cold-reads) |
| 25 | A check of a release, which is dozens of queries, took over 15 s in all. The likely cause is the overloaded machine, where a `latest` read took 0.65 s on average |
| 351 | A node found damage from an earlier fault, and refused reads for up to 6 s while it started afresh. The promise excuses a node that is not sound, but the check does not |

[The violations of earlier checks](fault-testing.md) have a page of their own, with their cures.

## Widening it again

Ordinary use found that no node could be promoted once the voters were lost with a commit on its way, and that a full voter wedged. No random test did either.
The checks were compared with every promise in the manual, and these were added.

| Added | Choice |
|---|---|
| Loss of all voters | A test of its own. Carrying one record across a promotion would have taught every client and every rule about lost writes. Instead the record is judged up to the loss, the heir's feed must only take refs back within their present lives, and a new record begins |
| Real packets | A second test with the same faults, since a proxy hides loss from TCP. Packets cannot be cut or flipped, so those faults become bursts of loss |
| 240 replicas | The proxies of each relay's replicas run in a process of their own, so faults became plain data that can be sent there. No process then had more than 3,335 open files. A sender's cap now holds for each such process, so it is looser when replicas of other relays borrow that sender |
| The query load | Recording 50,000 reads a second would take 45 million lines in 15 minutes. Most go to branches that the churn has not reached, whose rows the client knows, so it counts those and records the rest |
| A mirror | The source's branches never return to an earlier state, so the text of a node's list of branches says which state it shows |
| Rights | A write races the edit that forbids it, and the two positions decide. No clock is needed |
| The simulator | Its voters are one log without epochs or disks. A third of the seeds lose them all with commits on their way, and the survivors must fill from each other. A full voter is only a voter that is down there |

The test of promotion found two faults in its first ten runs. `promote` hung, because a survivor that lacked a chunk waited for its own dead upstream. And a replica that a second
feed had taken past its relay stayed one entry short for good, once that relay was resynced. The first lossy storm had one violation of "available": a replica that keeps nothing took over 15 s
to read a table of 24,000 rows. That was before bulk stopped taking loss for its own queue.
A later one flipped a byte of a chunk that no upstream had any more. No read failed, but `verify` went on reporting it as damage that could not be repaired.

With the test of foreign keys at a commit taken out, 64 of 183 checks found an orphan. With protections ignored, 15 of 97 checks of rights failed. Both bugs are now planted in CI.
A rehearsal of 60 s with 240 replicas and 40,000 branches had no violation once [the rule for damage](changed-tests.md#the-judge-of-availability-and-the-storms-probes) was right.

**The 25 late checks of releases.** The record was not kept, so this comes from the figures above and the client's code. The release that stays is checked with `latest`, and the client asked for that
on each of its 35 queries. At the 0.65 s that such a read then took on average, they need 23 s, and the check had 15 s for all. That fits the late nodes answering all their other reads.
It does not show that all 25 were of that kind.

## The final check

[Another page](results-of-earlier-releases.md) has the counts of the long run, which was made once, at `6319cbd`. That is the program of `1d120bf` with a stricter judge.
Its schedule is `test/faults/testdata/long-storm.jsonl.gz`. It failed with 16 violations of "available". The 108 findings of damage all had a cause.
Three reads failed on a damaged disk, as they may. No log has a cycle, or a Raft log that could not be replayed.

- **A slow leader, 3 reads.** From 158 s to 167 s the leader, primary-1, had links that were 400 ms late and capped at 100 KiB a second. No election followed. Three reads
  on primary-2 gave up after 5 s with "has not caught up with the leader", and those on primary-3 took up to 4.7 s. A leader gives way for a stuck disk, but not for a slow link. **Not mended.**
- **Checks of releases, 13 reads.** Asking for `latest` only once did not end these, so that was not their whole cause. Seven were on replicas that kept nothing, two on ones that kept some refs,
  and four on ones that kept all; it is not known whether those were whole. In each span of 15 s the node answered 133 to 203 other reads, with a median under 0.2 s and none over 3.8 s. In each, several relays
  were struck. None came in the first 13 minutes. The record has no time for each query of a check, so it cannot tell one stalled query from many slow ones. **Not explained.**

The shorter runs shared the machine with each other and with CI. All have seed 2.

| Run | Commit | Reads judged for availability | Violations |
|---|---|--:|--:|
| `TestLossyStorm`, 3 voters, 12 replicas, 3 minutes | `ea60604` | 123,689 | 0 |
| `TestThePrimariesAreLostInAStorm`, 16 replicas, 4 losses | `ea60604` | 14,585 | 0 |
| `TestStorm`, 5 voters, 12 replicas, commits of 40 MiB | `ea60604` | 113,919 | **106** |
| The same schedule, once more | `3e8d416`, which has the program of `1d120bf` | 86,084 | 0 |

The 106 were refusals by one replica in 1.2 s, after a SIGKILL that the nemesis had not sent. The kernel had killed nothing for memory. A script that tested upgrades beside it ended within 30 ms of that moment, and as it ended
it killed process numbers that it had finished with 22 s before. Those numbers are soon used again on that machine, so the script is almost surely the cause. The failed run drew no more faults after that, so both runs have only about 135 s of them.

That script upgraded loaded clusters of `1252a5d` and `5677a85` to `ea60604`, by the changelog's steps. No write failed, the rows, the feed, a mirror, a user and a seed were intact, and the commands in each release's docs still worked.

## Not covered

Refused writes are recorded but not judged. In a search of six records, those that had no excuse were clashes, missing branches, and the stall above.
CI's commits stop at 5 MiB, below the size at which a writer waits for the followers. Undo, changes of voters and replicas that join are not in the workload.

## The checks of db34dfc

Each was run once, at `3db4254`, on one machine with 32 cores.

| Run | Faults | Confirmed writes | Answered reads | Violations |
|---|---|--:|--:|--:|
| `TestStorm`, for 5 minutes | 1,473, of 25 kinds | 40,281 | 351,976 | 0, also in 262,709 reads and 43,751 writes that were due an answer |
| `TestALaggingRelayAnAbsenceAndACycleTogether` | a relay 90 s behind, 40 replicas away for 24,000 changes, 120 in diamonds, and a ring of three relays | 64,281 | 772,397 | 0; it does not judge "Available" |

The storm had a change a second and 900 reads a second, which is less than in the long runs.

Seven smaller storms of the same program, with a checker that shares no code with this one, had 106,670 requests and 444
faults. They lost no confirmed write and revived no branch. Three answers `AS OF` a time showed a
[known issue](bugs/as-of-time-changes-later.md), and two of the storms had refusals, which
[the journal](leads-from-the-last-checks.md) explains.

## The storms in full

`TestNemesis` has small rows, fast links and `discover = false`. `TestStorm` strikes the same faults at a cluster that
uses all its ways of moving data:

| | |
|---|---|
| Nodes | three or five voters; followers that keep all, some or nothing; discovery and siblings on, with a proxy on those links too |
| Links | each node can send 40 MiB a second |
| More faults | links that are 3 s late or capped at 1 MiB a second; faults between replicas alone; a follower cut off from all relays; nearly full disks, also on all voters at once; a change of `keep`; a damaged cache |
| Rare operations, with `-rare` | a leader whose links to the voters grow 3 s late, or are capped; a voter cut from the leader, also one way; a voter removed and added again; a backup restored beside the cluster; replicas that join with a token, also below a dead relay, and stop, die or are cut off during a `wait` |
| More clients | deletes of up to `-undone` branches, and their undo; bots that claim one tile; writes that are sent twice; commits from one row to `-largest` MiB; many writers on one branch, with counters, locked transfers, views, foreign keys and generated keys; a copy made from the change feed's rows; users and protections that come and go; changes of the default branch; a mirrored Dolt server that collects; `-queries` plain lookups a second |

A read or a write that is refused, ends with error 1180 or gets no answer in 15 s is a violation, unless its node, or at
least half of the voters, was struck during it or in the 5 s before. A big commit has longer, and a clash is an answer. A
fault excuses only what it can cause:

| Fault | Excuses |
|---|---|
| Between replicas; loss of the relays; `keep`; the cache; a jump of the clock | nothing |
| One link between voters | nothing, unless so many other voters are struck that no majority is left |
| A majority of the voters is nearly full | all writes, and the reads of those voters |
| A damaged disk | one restart, for 10 s from the moment when the node logs that it has found the damage |

A node counts as struck until it serves again, but for no more than 30 s after its fault. `voter lead` must succeed unless a voter is struck.

`TestRareOperationsInAStorm` is the storm with `-rare`. It loses the majority more often, and so judges fewer refusals.
`TestEachRareOperation` goes through all the rare operations, with no other fault on the voters that could excuse them.

`TestLossyStorm` is the storm on real packets: every link of a follower has a round trip of 40 ms, jitter and 1% loss.
In `TestLossyStormWithFarVoters` so has every link between voters, and the lead is passed round.
`TestThePrimariesAreLostInAStorm` loses all voters for good while big commits are on their way, promotes a random node
that keeps everything, and then loses that one too. `TestTwoPromotionsLeaveConfirmedWritesBehind` promotes nodes that lack
confirmed writes, and demands that their positions are refused.

## Checked by set scenarios only

These promises are not judged under random faults. The tests are part of `make test`, scaled down.

| What | Tests |
|---|---|
| Three days away | `TestReplicasReturnAfterThreeDaysOfChurn`, with 216,000 changes at full size, and the [simulator](../docs/internals/replication.md#the-simulator) |
| Millions of tombstones | `TestTombstonesLeaveNothingBehind` |
| A delete and re-creation behind a relay that lags by 90 s | `TestDeleteAndRecreateBehindALaggingRelay` |
| Cycles | `TestARingFallsToHeartbeats` |
| The lag, an absence, diamonds and a cycle in one cluster | `TestALaggingRelayAnAbsenceAndACycleTogether` |
| Deletes and reads while all voters are full | `TestFullVotersRefuseWritesAndGoOnDeleting` |
| Voters with new names; the rights of tokens | scenarios in `test/faults` and `test/operations` |
| Undo by user, restores of a whole cluster, `forget`, a running write at SIGTERM, changes of certificates | scenarios in `test/operations` |
| Data of earlier releases | their own files, in `test/operations` |
| `KILL QUERY`, implicit commits, schema changes, named and table locks, reads by hash on a stale node | tests in `internal/sql/server` |

The runs of `TestStorm` above had no rare operations. Nothing was run with 2 TB:
[performance](../docs/performance.md) is measured on at most 20 GB.
