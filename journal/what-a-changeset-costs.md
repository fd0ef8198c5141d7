# What a changeset costs

**The problem.** The origin spends 12 to 22 ms of CPU on a changeset, against a target of 5, and a relay 3 to 5, against 2. The guesses were the collector, the hash, and code that the compiler could do better with a profile.
**None of them is large.** The changes here take about 6% off the origin and a replica, 4% off a relay that has run for a while, and nothing off the other voters. Both targets are still missed.

## Method

Three voters, a relay, a replica and the generator shared six cores of a busy virtual machine (Intel Xeon, with AVX-512). **Nothing here was run on 32 cores.** The figures are from before a voter made its next pages resident, and before openings had boughs.

```sh
relaychain-check bench --system relaychain --scenario changesets --branches 10 --features 1000000 --changes 0/s \
  --queries 0 --relays 1 --replicas 1 --warmup 1s --commits 60/s --duration 25s --json
```

The same program took from 12.6 to 18.2 ms in runs a minute apart, so runs in turn cannot show a twentieth. So **two clusters ran at once on the same cores,** one with each program, and met the same noise.
The CPU is `perf`'s count without the kernel's clearing of fresh pages, which is a sixth of a young origin and comes in lumps. Roles that a change does not touch then agreed within 3%.

## The profile

This is the last 20 s of 75, at 130 a second. By then the heap has stopped growing, fresh pages are under 1%, and the chains of scripts have their full length. Rows overlap a little.

| Origin, 14.9 ms | % | Another voter, 5.9 ms | % | Relay, 4.1 ms | % |
|---|--:|---|--:|---|--:|
| Patches, with the store's first deltas | 22 | Reading sources | 20 | **Making the leaves whose chains are too long** | 32 |
| Editing trees | about 14 | The flush | 22 | Making the other chunks | 22 |
| Merging trees | 13 | Running scripts | 11 | The flush | 17 |
| Statements | 11 | First deltas | 9 | Checking children | 6 |
| The flush | 9 | Raft and links | 9 | Merging the index | 5 |
| Reading nodes that the cache has lost | 7 | Hashing | 6 | The scheduler | 4 |
| Raft and links; hashing; the collector | 5; 4; 3 | Checking children | 3 | Links | 3 |

No function of the origin has over 4%, and the largest wait for memory. Merges are one commit in fourteen, and about a third of its CPU.

**Scripts only put their work off.** On 300,000 points a follower made 8 leaves for each changeset because their chains were too long, and read 10 records for each. That is about one read for each leaf that it had spared.
So [the third that scripts saved](leaves-when-they-are-read.md) shrinks as a map is edited: the relay took 3.1 ms in the first 20 s, and 4.1 over 75. The host was busier in the longer run, and the other voter went from 5.2 to 5.9.

## Helpers for short work

The origin started 12 helpers for each changeset. Half of them were for jobs of under 1 ms, and jobs of under 0.2 ms ended no sooner for them. With no helpers and no parts at all it took 8% less CPU, in one pair.

Now a helper needs eight times the work while the cores are crowded. That holds for patches, the trees of edits and merges, and a reader's part of an opening. The sign is that [the crew's](a-crew-for-bursts.md) hands rest,
which also tells of other processes. A count of jobs would have slowed a lone client that writes in a loop.

**The first rule was too quick.** It asked whether half of the hands rest at this moment, which one big commit can cause. At 20 a second merges then took 12.2, 13.3 and 13.9 ms, against 10.7, 11.0 and 12.6, in runs that alternated.
Now a third must rest for a while. That was so for 4% of the time at 20 a second, and from the first seconds on at 120. Merges then took 12.4, 12.8 and 11.2 ms, against 13.1, 12.9 and 11.7.

## Each change by itself

Cells are before → after in ms, for three pairs.

| Change | Origin | Relay | Replica |
|---|---|---|---|
| Helpers need more work on crowded cores | 12.6 → 12.2; 12.3 → 11.8; 14.4 → 13.4 | the same | 5.1 → 4.9; 4.9 → 4.7; 5.6 → 5.4 |
| So does [building ahead](trees-built-ahead.md). This is within the noise | 14.2 → 14.0; 13.0 → 13.0; 13.1 → 12.9 | | |
| Leaves with long chains are hashed together, and share the sources where their chains meet, a sixth of all (300,000 points, 35 s) | | 3.69 → 3.50; 3.73 → 3.57; 3.32 → 3.21 | 5.7 → 5.6; 5.9 → 5.7; 5.2 → 5.2 |
| The heap's profile takes an eighth as many stacks | 0.7% in the profile; not timed | | |
| **All** | 12.9 → 12.3; 11.6 → 10.6; 15.2 → 14.4 | 3.05 → 3.00; 2.78 → 2.74; 3.65 → 3.51 | 5.1 → 4.8; 4.7 → 4.5; 6.0 → 5.6 |

Disk and bytes on the wire were the same within the noise. The shared sources take up to 1 MB for each core that makes such leaves, and mostly 150 kB.

**No gain in the rate or the p99 is proved.** One voter on the six cores, offered 700 a second, did 301, 362 and 346, against 288, 403 and 314 in runs that alternated.
The p99 of the last row's pairs was 254, 121 and 420 ms, against 268, 250 and 449.

## What lost

None was committed, as each is a flag, a setting or one line. These figures include the fresh pages. All but the first have one pair.

| Trial | Origin, ms | Another voter | |
|---|---|---|---|
| **Profile-guided optimisation,** from all five nodes' profiles | 13.3 → 13.2; 14.3 → 14.4; 16.7 → 16.2 | 4.9 → 5.0; 5.3 → 5.5; 6.0 → 6.1 | Inlining does not shorten waits for memory. A build takes 4.5 more minutes of CPU |
| Huge pages for all nodes and the whole heap | 13.8 → 15.2 | 5.3 → 5.3 | The relay took 3.05 → 3.00 |
| `heap_growth_percent = 50` | 13.2 → 13.6 | 5.1 → 5.4 | The origin has 1,351 MB, not 2,172 |
| `cache_size = "256MiB"` | 14.3 → 13.6 | 5.5 → 5.3 | 1,020 MB, not 2,476. The run was too short to fill the larger cache |
| 256 MB for the latest versions of chunks, not 48, for 70 s | 15.9 → 16.0 | 5.8 → 5.7 | By a count in another run, a voter's hits go from 16% to 41% |
| Deltas never by S2's dictionary, whose tables are 9% of a voter's garbage | 12.6 → 12.8 | 4.6 → 4.6 | |

Hashing already uses eight lanes wherever three chunks are ready together.

## What is left

- A merge's own turn was not shortened, and had too little CPU to show in the profile. What the writers behind it wait for is its packing, which follows the turn.
- The origin's cache keeps versions that nothing will read again. It lost 55 leaves for each changeset that were then wanted, on a map that fits in it.
- The other voters could keep scripts as followers do. A bad patch would then be found late, and a new leader would read slowly.
- A flush looks up and reads again the base that the opening has just read, which is a twentieth of a voter.
- The origin parses its own patch twice in a rush, for 0.6%.
