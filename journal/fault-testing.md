# Checking the promises from outside

The fault tests and the history checker were written from the design, the docs and the exported interfaces, without reading the
nodes' code. All times below come from a 32-core machine that was busy with other work (load average 50 to 360), so they show
that things finish, not how fast they can be.

## How a record is judged

The aim was an exact answer for every read, cheaply enough for 250 nodes. Each branch has 32 rows, and each commit puts a token that
is used once into one row. The log as the feeds showed it, with the writes as clients sent them, then gives the content of every
commit. Reads are streamed past that in a second pass, and are not kept. A record of 43,000 writes and 425,000 reads was 14 MB,
and took 9 s and 118 MB to judge.

The log is the product's own account, so it is not simply trusted: entries and writes must pair off one to one (a bipartite matching,
where outcomes are unknown), all feeds must agree, and Porcupine orders the answers without using positions.

- **Unknown outcomes** are not given to Porcupine as operations that stay open for ever. Each entry that no client knows as its
  own becomes one operation, from the first write that could have caused it until it was first seen.
- **That was not enough.** The first run at 250 nodes ended inconclusive: Porcupine gave up after two minutes on a branch with only 89
  operations. An outage had left about 25 `latest` reads open at once, and it tried their subsets. A read that spans another with the
  same answer is implied by it; dropping those made the whole record take the 9 s above.
- **Power loss** is real: ext4 on a loop device is shut down without flushing its journal. Killing a process keeps its unsynced
  writes, and so tests nothing about `fsync`.

## What was found

No run showed a wrong row or lost a confirmed write. One promise was broken, as [the next section](#a-write-that-landed-after-its-error) tells.
The other faults in the product were wedges and misleading reports.

| Found by | What happened | Cure |
|---|---|---|
| nemesis | **One voter's bad disk stopped the whole group for good.** A client asked it for a branch at an orphan that the two sound voters had pruned. It led, appended the entry, and could not supply the chunks; the others asked for them every 10 s for ever. | A leader gives way when the others cannot get a write's chunks from it. `TestADamagedOrphanDoesNotStopTheGroup` failed before and passes after. |
| nemesis | Collection failed on every pass, for ever, over a damaged chunk that no other node had any more. | A dead chunk that had been repaired no longer counts as a root, and three such failures in a row count as damage. |
| nemesis | A damaged voter whose data directory was a mount point exited at each of 50 starts, as it could not rename the directory. | It moves the contents aside instead. |
| two million tombstones | The followers went back to 2-3 MB of disk and 31-39 MB of memory (a fresh node: 3 and 27), but the primary stayed at 31 and 173 MB. A heap profile showed 32 MB of Raft tail, tripled by the collector's headroom. | The tail shrinks when the group is quiet. The primary was then at 14 and 86 MB when it came within the test's bound of 64 MB over a fresh node. |
| duplicate identity | Only the refused process said so; status at any other address did not. | The leader reports it. |
| nemesis | The leader called a quick restart a duplicate identity. | It waits until the old process reports again. The restarted follower itself still logged that warning, in about 4 of 190 restarts. |
| replacing a voter | The answer, through a voter that did not lead, still listed the removed one. | Fixed in the group. |
| promoting after a restore | **After `promote`, followers refused reads.** They had a proof from the restored primary, of a position that the promoted history had not reached, and later proofs waited behind it until the log grew that long. | A newer proof overtakes an earlier one of a higher position (5e792a9). `TestAProofOfALostHistoryDoesNotHoldUpLaterOnes` covers it. |
| two million tombstones, later | The primary stayed at 93 to 94 MB, against a bound of 89 to 90. It was no leak: small objects of the Raft tail had scattered the heap. | [Slabs](the-tail-in-memory.md). The bound was not moved. |

The first two in the table came from a mistake in the tests. An old copy was put back without a sync, and a later power loss cut its packs
short. That is a kind of damage which the tests had not meant to inject, and far more of it than one flipped byte.

## A write that landed after its error

The promise is that after any error but 1180 a statement committed nothing, so that a client may send it again. It was broken in three ways.

| Found by | What happened | Cure |
|---|---|---|
| the nemesis at f054001, twice in 30 minutes; and on virtual machines at 5dae3bb | **`CREATE DATABASE` landed, and its client got 1297, "safe to try again".** The engine asks whether the name exists through an interface that cannot fail. With no majority, that error was saved for later and the answer was "no". The majority came back, the write went through, and the saved error was reported over it. The retry then got 1007 for a name that is used once. | Nothing is submitted once a failure is saved, and none replaces an unknown outcome (f8da388). `TestARefusedStatementWritesNothing` |
| looking for the same kind | A statement that was interrupted after its commit got 1317. | It gets 1180, and the message says that the write happened (f8da388). `TestAnErrorAfterTheWriteSaysThatItHappened` |
| the probe below, at f8da388 | **The open transaction landed, and its client got 1297 or 1317.** A second `BEGIN`, or a procedure, commits it first. The first cure left that out on purpose, as not being the statement's own write. A client that ran the transaction again would have written it twice. | Any failure after any commit in a statement is 1180 (be8a8de). The same test |

The first needs a majority to return in the middle of one statement. The nemesis did that to a `CREATE DATABASE` only twice in half an hour,
and it never sends `KILL QUERY`. So a throwaway probe went for the kind: 37 forms of writing statement (DML, prepared and not, `LOAD DATA`, DDL,
the procedures, implicit commits) at three voters, with each one's effect looked up afterwards and compared with its answer.

| Fault | Statements at f8da388 | Wrong | At be8a8de | Wrong |
|---|--:|--:|--:|--:|
| `KILL QUERY` at a random moment | 48,605 | **105** | 38,799 | 0 |
| Two voters paused for 5 to 13 s, 14 to 16 times | 4,654 | 0 | 7,310 | 0 |
| The same, with `max_transaction_age` at 3 s | 3,099 | 0 | 2,540 | 0 |

At be8a8de the three rows had 182, 1 and 2 answers that said the open transaction was committed and were checked for its row, so each reached the case.

The record is weaker here than it looks. It keeps the feed of the churn's database only. A release's write that lands after an error shows
through its retry or the next check, which is why the report filed this under "linearizable". A refused `DROP DATABASE` is sent again with
`IF EXISTS`, and so is never judged.

## Mistakes in the tests

- The first full disks lasted at most 1.5 s, and nodes were back within 10 ms, which suggested that they had hardly noticed. The filler
  now takes whatever the node frees, and the scenario waits until the node reports a full disk.
- A relay that was cut off by a blackhole past its hold was not resynced. The proxy, like TCP, had kept the entries and delivered
  them on healing. That scenario now breaks the link.
- The diamond's check that chunks come down one side only failed at 252 kB against a relay's 151 kB. It counted the churn, in which a
  replica also fetches the orphans that a relay still has. With the same bound over plain commits, the tip gets 1.02 to 1.15 times a
  relay's bytes.
- The flipped-index scenario failed when it found no file to damage, because the node had just begun to copy afresh. It now counts
  only flips that hit. The last check of a damaged node now waits for it to mend what that check is the first to read.
- The tombstone test held 100 sessions open, which were 15 MB of the primary's heap.

## The full sizes

The last column is from be8a8de, where all 27 tests passed in one run. Its first ten minutes shared the machine with the long run.

| Scenario | When the tests were new | At be8a8de |
|---|---|---|
| A relay lags by 90 s | 130,000 answers, none wrong; the lagging side caught up 7 s after healing | 303,000; 0.3 s |
| 216,000 changes | Replicas answered after 10.6 s (same relay), 15.2 s (a relay never used) and 44.6 s (own relay just wiped); none was resynced | 4.4, 4.4 and 11.2 s |
| 30 leaders killed | Writes resumed after 47 to 865 ms | 10 to 54 ms |
| 30 power losses of all voters | Writes resumed 0.2 to 2.4 s after the start; nothing confirmed was lost | 145 to 186 ms |
| 800 flipped bytes in packs, index, refs, log and manifest | No wrong row, and no operator | The same |
| A 500 MB import | 1,153 small writes passed it, the worst in 608 ms, with no election | 6,607; 12 ms |
| A first copy of 90 MB at 1 MiB/s, with a hold of 3 s | It finished in 89 s, while every hop collected | 86 s |
| Two million tombstones | See above | Memory on first coming within the bound of about 75 MB: 52 MB on the primary, and 36, 58 and 51 down the chain; a fresh node has 14. Disk: 12, 6, 0 and 0 MB |
| The nemesis on a build with the race detector, 2 minutes | No race was reported | Not repeated |

The load differed, so the columns are no measure of a gain.

## The long runs

Each was 30 minutes of the nemesis at the Ferngate size, at a load average of about 300, so they also tested nodes that are starved of CPU.

| Commit | Seed | Faults | Writes under faults | Reads | Violations | |
|---|--:|--:|--:|--:|--:|---|
| 462fcbe | 1 | 9,745 | 19,196 | 4,129,451 | 0 | No clock was moved, and there were no releases |
| f054001 | 2 | 10,149 | 130,002 | 4,751,335 | **2** | Both were `CREATE DATABASE`. No Dolt client. The test stopped before it verified the disks |
| f8da388 | 2 | | | | | Ended after 7 minutes and not judged, as the probe had shown that the cure was incomplete |
| be8a8de | 2 | 10,013 | 129,767 | 4,746,440 | 0 | The same limits, and Dolt's clones and pushes. All 249 disks were whole |

The last one does not by itself show the cure, since a seed fixes the faults but not the statements that they
meet. The regression tests and the probe do.

### The counts at `be8a8de`

- **169,767 writes**, of which the first 40,000 made the branches before any fault. 22,332 were refused, and 876 had an unknown outcome.
- **4,746,440 reads.** 287,618 were refused or got no answer, and 7 failed on damaged disks.
- **10,013 faults**, on every role: 3,964 kills, 433 orderly stops, 398 pauses and 395 power losses; 371 two-way and 808 one-way partitions,
  349 broken and 439 slow links; 395 wiped, 383 old and 410 full disks, and 346 followers given another node's; 392 flipped bytes on disks
  and 382 in messages; and 548 clock jumps of up to 400 days.

| Promise | Checks, with no violation |
|---|--:|
| One history | 3,490,833 |
| Never backwards | 4,458,815 |
| Deleted stays deleted | 2,178,755 |
| Whole data | 3,985,281 |
| Confirmed is saved | 115,072 |
| Only what was sent, once | 115,369 |
| No lost update or namesake | 20,519 |
| Linearizable | 247,396 |
| A session reads its writes | 18,436 |
| Imports, merges and tags | 1,810 |
| Clones and pushes | 230 |
| Exactly-once feed | 1,310,988 |
| Bounded staleness | 4,458,815 |
| Minimum position | 223,622 |
| `latest` | 196,045 |
| Recovers | 249 |

## Writes refused, and no finding

On a busy machine `TestFullVotersRefuseWritesAndGoOnDeleting` saw writes refused for 6 s for want of room, and then no finding on the voter.
By reading, a write is refused on the room that is free now, while the finding left out what a running collection would give back. So a slow
collection could refuse writes in silence. A voter that is low on room now says so for 15 s after any voter had next to none. The test is
unchanged. The failure was seen once and not reproduced, and this change to status came after the long storm.
