# Tests that were changed after they failed

A test that is changed until it passes may have stopped testing. So each such change was judged again by a model that had not made it,
where possible by undoing it and seeing who was at fault.

## Made stricter again

| Test | What had been given up | Now |
|---|---|---|
| The Raft simulation | It stopped compacting once the faults ended, since a tail of no entries sent a voter snapshots for being one entry behind. Nothing then showed that a voter catches up under compaction | It goes on compacting, to a tail of about ten entries; seeds 1 to 1,500 pass. A new test restarts or wipes a voter under steady writes, and demands that its snapshots end |
| Queries beside Dolt | Every query with `IN` was left out, since Dolt's `IN` disagrees with its own `=` | Dolt is asked the same with `=` or `EXISTS`. 100 seeds agree, in both encodings |
| Merges beside Dolt | Every table with a case-insensitive column was left out, though Dolt's fault needs such a key | Only those with such a primary key. Of 200 seeds, 85 merge alike and 20 are refused by both |
| The scanner's fuzzer | It compared after replacing bytes that are not UTF-8 | Byte for byte, as the scanner gives up on such a name |
| A restored primary | It wanted the nearest relay as the witness, but any follower's report may arrive first. It then wanted no name at all | One of the three followers must be named, in the status and in the log |
| The cache's bytes | It failed 5 runs in 60. It wanted the cache full at the instant when its writers ended, but a light value may replace a heavy one in a full set | The fullest of 200 later states must be within 250 bytes of the limit, not 1,000, and none above it. 360 runs pass |

The product can starve a voter in the way that the simulation did, but only at its own scale: the leader keeps 32 MiB of log whatever
its followers are doing. Each further snapshot fetches only the refs and the missing chunks, so it ends unless the link is too slow
for the writes. That is from reading the code, and was not measured over sockets.

## Left as they are

- **A bare `dolt pull` in a shallow clone** fails with "Ghost commit encountered unexpectedly". It fails in the same way against a file
  remote that Dolt wrote itself, with a second branch below the clone's depth.
- **Merges without a primary key.** Let back in, they added one comparable merge in 200 seeds. Dolt refused the others that we
  merged, mostly for violations, even in a table whose only constraints could not have been broken.
- **Branches that differ only in case** can no longer both be made in SQL, so the script gets the second as a mirror would. It
  checks all that it did.
- **Dropping implied reads before Porcupine** is sound: a read that spans another with the same answer can take effect beside it.
- **The diamond's bytes** have the same bound, over traffic in which a relay and a replica need the same chunks.
- **The follower past its hold** is cut, not blackholed, because a blackhole delivers its entries on healing and no resync is due. It
  first waits until its branches are on disk, so that the node really has something to revive.
- **Damaged nodes** may take until `-patience` to mend what the last check is the first to read, and may be started again for it. A node
  with a sound disk must still pass at once, with no repair. Counting only flips that hit a file, syncing a restored copy and closing
  idle sessions moved no bound.

No limit, timeout or seed in `test/faults` was loosened. The nemesis's faults became shorter on average when two more lengths were
added, in the same change that added a lane, shortened the rests and aimed at the leader.
