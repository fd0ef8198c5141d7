# Rare operations in the storm

*The figures and commits are from [the tree in which this was first built](unreleased/README.md). [Most of it](bugs/q56-checker-has-blind-spots.md) is in the storm today.*

**Problem.** The long checks of `9cc68fa` gave no wrong answer, and ordinary use then found dozens of faults. The storm
broke machines and links, but did nothing that an operator does. So the manual's promises were listed again, without
reading the program, and compared with what the judge counted.

| Promised, and not judged under faults | Now |
|---|---|
| Writes are available | Every client's writes are judged by the rule for reads |
| A slow leader, or one cut link, stops no sound voter | Five faults on the links between voters alone |
| Voters can be changed, and the lead handed over | Both, under load. A handover excuses nothing |
| A restored copy cannot stop the cluster | A backup is promoted and started with the voter's own certificate and addresses |
| Replicas join, leave, and count in `wait` | They serve the recorded clients while they stay. After a `wait`, no follower may answer with less |
| Undo is one entry, and can be undone | Deletes of 8 and of `-undone` branches, with namesakes, and a reader that wants all or none |
| A lost position is refused; a node that had more stops | A test of its own, with two promotions |
| A retry gives a usable position; what a write read still holds | Two more clients of the bank |
| `AS OF` a time | Each answer is compared with the times of the whole log, also of entries that came later |

Still left to set scenarios: decisions that outlast a promotion, undo by user, stale mirrors, protected tags, named
locks, changes of schemas, and voters with new names.

Once the archive and the datagrams were in, the list was made again from the requirements and the manual alone.

| How it is checked | Promises |
|---|---|
| Counted by the storms' judge | one history; never backwards; deleted stays deleted; the feed and its rows; whole data; bounded staleness; minimum position and `latest`; a session's writes; a transaction's position; `AS OF`; `wait`; confirmed is saved; only what was sent; no lost update, and what a write read; linearizable; imports, merges and tags; big commits; turns; row locks; foreign keys; generated keys; the default branch; clones and pushes; a mirror's states; rights and protected branches; undo; joins; available for reads and writes; recovers |
| Struck by the storms, and seen only through those counts | no echo in diamonds; nothing needed is pruned; clocks; `keep`; siblings; a full disk; a restored copy; a slow leader and a cut link; UDP that is blocked, repeated or reordered; copies; a handover, in which no write may fail |
| In the two tests of promotion | promotion goes forward; a lost position is refused; a node that had more stops |
| Set scenarios only | from the requirements: 90 s of lag, three days away, millions of tombstones, cycles. From the manual: an archive, `seed --at` and `serve --backup`; a copy that goes on after a restart, as to its bytes; decisions that outlast a promotion; undo by user; stale mirrors; protected tags; named locks; tokens' rights; the monitor's role; changes of schemas; voters with new names; data of earlier releases |
| By no test | 2 TB; a rolling upgrade, which is [run by a script](upgrading-a-loaded-cluster.md) before a release |

Speed is promised only as measured figures, and no storm judges it. Datagrams meet faults only in the lossy storm, so never with 240 replicas.

## Choices

- **A lane of their own.** Adding the operations to the list of faults would have changed what each seed draws, and a
  run of 40 s would have met few of them. A lane goes through them in a shuffled order, and the other lanes draw as before.
- **And one test that has only them on the voters.** In the storm two more voters are often struck, which excuses everything.
- **They last at least 7 s.** A voter waits 5 s before it refuses. Most of the storm's faults are shorter than that.
- **A half-cut voter is struck for the majority, and not for itself.** The judge still needs no map of links.
- **Any error is a lawful answer to `AS OF`.** The report counts them, so a program that refused all would show. In one
  storm 725 answers were judged and 1,192 refused, mostly for a branch that was created later or a time in the future.
- **After a write without an answer, the undoing client takes new names.** The write may land at any time. Waiting it
  out would have needed a limit that nothing promises.
- **Datagrams travel only in the lossy storm.** A proxy could relay them too, but then two imitations of a network
  would need the same faults. A test shows instead that nothing goes round a proxy.
- **Clocks are asked by SQL,** by the quickest of eight round trips, before the run and once a minute. One measurement
  is not enough, since [they drifted](real-machines.md) within the last run.

## What it finds at `9cc68fa`

That is the program with every fix taken out. Each row is one run of `TestEachRareOperation -only`, with three voters,
on 32 cores at a load of 30 to 150.

| The fault | Found by | Violations |
|---|---|---|
| A retried write gives an old position | any run | 10 of 35 checks |
| Two bots claim one tile | any run | 27 of 27 |
| `AS OF` a time that the node has not reached | any run | 64 of 465 |
| A leader that grows slow stays | ever later leader | 2,362 reads and 41 writes |
| The same | capped leader | 2 writes, and no read |
| A voter that is cut from the leader refuses | cut from the leader; the two one-way cuts | 9 reads and 16 writes; 10 and 32 |
| A restored copy stops all primaries | restored copy | 19,418 reads and 5,814 writes, and no node recovered |
| A replica that joins below a dead relay never serves | join below a dead relay | 1 of 1 |
| `wait` passes while a cut-off replica still answers | wait for a joined replica | 1 of 1 |
| The first of the full voters refuses reads | voters fill in turn | 8 reads |
| A big undo stands still | `-undone 10000` | the undo got no answer in 15 s. Other writes went on |
| A lost position passes as a minimum, and in the feed, also where a former leader was promoted | the two promotions | 21 of 21 each |
| A node that had more is resynced after a second promotion | the same | 1 of 1 |

Handovers cannot be tried there, and removing and adding a voter found nothing. The storm does not look for the other
faults of that release: those of SQL's meaning, of grants and tokens, of retention, and of the floor under first copies.

**Three first versions found nothing,** and only the old program showed that.

- The leader's delay grew by 100 ms every 100 ms. A proxy applies a new delay to the bytes on their way, so that was
  silence, and an election followed. It now grows half as fast.
- The voters were left 200 MB, and the first never fell behind. They are now left 80 MB.
- Undoing 10,000 deletes was quick, also among 30,000 other branches, as long as all folders began with `bots-`. The slow
  search ended at the first live name. Folders now share no prefix.

## What it found in the fixes

Each of these was in a fix that had passed its own tests.

| At | Violation |
|---|---|
| `36c7efa` | A half-cut voter went on waiting for chunks from the voter that it could not hear, and refused 17 reads and 33 writes. `5a3d5f1` mended that |
| `5a3d5f1` | `AS OF` a time gave wrong rows when commits were slow, in 2 of 1,957 checks. An entry gets its time before it is committed, so a node that is current can still lack an entry of an earlier time. `470e2a0` mended that |
| `5a3d5f1` | A full voter slept on for 47 s after its disk had room again, and refused reads |
| `696c672` | A relay showed a commit, and for 10 s got its chunks from no upstream, while two sound voters had them. The former leader lagged, but its links to the relays were healthy. `4d1ef61` is meant to mend that |
| `2483264`, `470e2a0` | A commit that a sound voter has sent to the leader's queue ends with error 1180 after 10 s, if the link between the two is then capped or cut one way. That hit 1 of 8,436 and 2 of 6,272 writes in two lossy storms |
| `9db7aea` | With five clusters on busy cores, a half-cut voter still refused 2 reads and 3 writes, after 5 s each |

On two cores that were shared with a load of 80, 24 reads in two storms got no answer in time, mostly checks of
releases, and no write failed. The storms cannot tell a starved machine from a slow node.
