# The edge of a history

## The problem

A node that asks for a copy names the commits at its refs. The source then read every ancestor of those, so as not to send them again. An hour's
catching up cost a walk over all years before it.

The named commits alone will not do. A new branch may start at any old commit, and a merge may bring in one whose branch is gone. The walk from the
wants then slips past the named commits, and sends all history.

## Options

Only the last was built.

| Way | Verdict |
|---|---|
| Walk both sides by height, as git does by date | One commit on a branch that forked at height 10 makes it walk main down to 10, to prove that it is no ancestor. So does any change to a second, small database |
| Tell a commit's age from its run of the index | Runs are merged, so the answer is coarse. And what the source had at some position, a replica need not have kept |
| The receiver walks, by hash | A round trip for each commit |
| **The source walks from the wants, and asks** | Exact, and knows nothing of the format |

The source reads 512 commits, and twice as many in each further round, up to 16,384 so that a cold disk answers within a connection's patience. It first asks only about those with no parent in the round: a node that has a commit
has its ancestors, so if it lacks these it lacks all. A plain line of commits so costs one address and one round trip a round, and 216,000 take 18 rounds.

## What nearly went wrong

The old walk also marked the commits that a tree names, as Dolt's closures and conflicts do. Unmarked, one of those would pass for a new chunk, and be sent
whole with all its history. So a commit inside a tree is now left out. The receiver nearly always has it, and otherwise loads it by hash and goes on.

## Figures

`go test ./internal/replication/transfer -run CatchingUpReads -v -old-commits N`: 316 new commits, some on branches from the middle and the start of
history. Single runs of 81774e5b on two busy cores, with tiny commits in memory, so the times are rough and kind to the old walk.

| Commits that the node has | 10,000 | 100,000 | 1,000,000 |
|---|--:|--:|--:|
| Reads of a commit, before | 10,958 | 100,958 | 1,000,958 |
| Now | 959 | 959 | 959 |
| Milliseconds, before | 22 | 230 | 3,200 |
| Now | 15 | 11 | 20 |

On today's code, with 10,000, the source read 10,314 commits before and 959 now, in 75 and 53 ms on busy cores, and sent 34 kB either way.

The search also finds common history after a rewrite. So it replaced the list of the 1st, 2nd, 4th and so on of the ancestors that a node named for that case.

## What it costs

A node's own copy begins only after the search, which reads once each commit that the node lacks, and costs at least one more round trip. A shared copy that goes on from a bookmark
still reads all that its takers have. Both ends still look at all refs.
