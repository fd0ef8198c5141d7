# Merging after many crosswise merges

## The problem

If two commits have several bases, a merge joins those first, as git does. Their own bases may be several too, and so on through every round in which
branches have merged each other. With six teams doing that, [merges stopped ending](bugs/crossing-merges-never-end.md).

## The options

Six clients on three primaries each wrote a row and merged the five other branches, round after round. One run of each, on three cores of a shared machine. The
figure is the slowest statement of a client's round.

| Option | New rows | Each updates its row |
|---|---|---|
| Join each pair once in a merge (c4124cf1) | 0.6 to 0.8 s in the last of 15 to 18 rounds, which took 25 s | 0.5 to 1.7 s in the last of 15 or 16 |
| **That, and the node remembers the latest joins** | at most 0.04 s in rounds 76 to 100 | at most 0.05 s in rounds 76 to 100 |

The first was expected to be enough. But each merge still went down through all earlier rounds.

Two more were weighed, and not built. To merge on each base, and recur only if the results differ, helps only with new rows: a row that is updated in each round differs at
every level. To take an existing merge commit for the join is wrong if that was settled with `--ours`, and it seldom has just those bases.

A remembered join holds its new chunks, and a merge that uses it stages them again. So nothing depends on the cache after that, and no ref reaches what is only there.
One of over 256 KiB is not remembered.
