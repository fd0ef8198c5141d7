# A short turn on a busy trunk

**The problem.** Once [merges no longer lost to their sources](merging-a-moving-source.md), the trunk's turn was the limit. Throw-away
timers around each stage of a commit showed why, in one run of 8 s at 350 changesets a second that fell behind.

| In the trunk's turn | What they showed |
|---|---|
| 1.2 s of merges | 66 of 122 were thrown away after their replay, and were made anew. A table had got its first rows in between, which counted as a trace that every merge must see |
| 1.2 s of checks against rivals | Nobody had listed the keys of a merge, so the next transaction compared its trees, in the turn. After 25 ms that gave up, and held the turn through a round |
| 1.4 s of replays of big transactions | Each had been built on a head that was 370 ms old by its turn |

## The roofline

The trunk takes 30% of the changesets and all merges: 370 commits a second at 1,000 changesets. So a turn may take 2.7 ms on average.
That of a few rows takes 0.9 ms, and the others are at their least when only a commit or two came since they were built.

## The changes

| Change | Its own gain |
|---|---|
| First rows and reverts overtake a merge only if its side has reshaped a table | 126 of 126 merges kept their replay, in place of 56 of 122. Without it alone, the p99 at 500 a second was 1,586 ms against 937 |
| A merge lists its keys before a busy queue | The checks took 0.2 ms a turn in place of 1.3, together with the next change. Alone: 1,039 ms against 937, which is noise |
| **Big drafts wait before the queue, and three at a time catch up with its last commit** | At 700 a second: turns of 5.6 s in place of 7.0, and 435 done a second in place of 392. The median wait for the turn fell from 210 to 31 ms, since small commits pass the big ones |
| Behind a backlog a transaction is built only as it approaches, and one that finds the turn free takes it | Work before the turn fell from 16.8 to 10.1 s, on one voter with seven busy cores that was offered 700 a second |
| A replay joins the trees of several tables side by side, as a merge does | 1,240 ms against 937, which is noise |
| One merge serves all that were waiting at its gate | It bounds the gate's backlog: at 1,000 a second, 184 of 390 merges had anything to do. At 500 the one run without it was the *best*, with 384 ms |

Otherwise three voters, a relay and a replica shared 32 cores, on loopback. Each figure is of one run of 4 to 8 s, and equal runs near the limit
differ severalfold in their p99, so only the counts and the times in the turn are firm.

All together, in three runs that alternated with e5ba35a8. Other tenants kept the machine waiting for its cores, for 68 to 171 s in
all during each run of about 45 s, so only the comparison counts. The rates count until the last merge, so 303 means that it kept up with 350.

| Offered a second | Done a second: before | After | p99 in ms: before | After |
|--:|---|---|---|---|
| 350, for 6 s | 189, 181, 259 | 210, 220, 303 | 4,035; 4,461; 2,318 | 3,502; 3,224; 801 |
| 700, for 4 s | 201, 215, 236 | 263, 287, 294 | 7,168; 6,345; 5,464 | 4,792; 4,465; 4,424 |

**A p99 of 100 ms at 350 a second is missed, and so is 1,000 a second.** The one quiet run at 350 gave 326 ms, with the turn a third busy. Its
largest merges took 100 to 200 ms to work out, and entries took up to 133 ms through the group. Offered 700 and 1,000, it did 435 and 398.

Letting only three transactions build ahead had lost under merges in an earlier trial. Here merges pass the same door, and
drafts build on the queue's last commit, which need not have landed. If it fails, the draft is taken up as it was before.

## What is left

- **The cores.** The origin took 26 ms of CPU for a changeset on that machine, and 13.5 without merges. With 6 ms on each other node, 32 cores end
  near 500 a second. A fifth of the origin's is `tree.Merge`, and a tenth the patch.
- **A merge that does not fit a record.** In overload, merges grow until over 1 MiB of their chunks find no source in the patch. Such a link is shipped
  after the one before has landed, and those behind it follow one by one. Nine of them took 2.2 s of a run at 700 a second, and none came at 350. [The cause was found later](what-stalled-the-trunk.md).
- **A link is packed after its turn,** and those behind it keep their order. That was 33 ms of their p99 at 350 a second.
