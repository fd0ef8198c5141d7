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

## Not covered

Refused writes are recorded but not judged. In a search of six records, those that had no excuse were clashes, missing branches, and the stall above.
`relaychain-check` is told of no faults, so it cannot judge availability on real machines. CI's commits stop at 5 MiB, below the size at which a writer
waits for the followers. Foreign keys, mirrors and changes of users are not in the workload.
