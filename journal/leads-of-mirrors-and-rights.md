# Leads about mirrors, pushes and rights that did not repeat

| Lead | What was found |
|---|---|
| Branches that differ like `İstanbul` and `istanbul` share grants | SQL refused such a name at 9cc68fa, a push checks names by the same rule, and letter case counts in a branch's pattern. [Databases did](bugs/old-lookalikes-share-grants.md) |
| `mirror` at a late voter uses old ownership | Read, not run. A command with a password first catches up, and [every claim is now a compare-and-swap](bugs/late-pause-undoes-command.md) |
| A removed, imported admin runs `undo` or `mirror --stop` at a lagging voter | Run on the program, with the commands sent to a voter that had missed the removal, 3 s before it reached the others. Both were refused, and `mirror --follow` too, like [the other commands](bugs/removed-admin-acts-at-emptied-voter.md) |
| The Dolt remote's handlers and HTTP operations do not recover from a panic | Read, not run. Both run under `parallel.Contain` |
| A mirror is paused for a loop that is none | Run with Dolt: a branch and a tag were each deleted and made again 20 times in quick succession, and every change was followed, also under a fixed `DOLT_COMMITTER_DATE`. [The cases that do pause](bugs/q33-loop-through-dolt.md) are known |
| Two `mirror --follow` at once fail with "its source has changed" | Run 15 times at two voters. Of two first copies, one may end with "stopped or taken over", which is true. The mirror followed each time, and two repeated commands never failed |
| A change of grants during a push is reported as a chunk that no readable ref reaches | Read, not run. The push is rightly refused, and the message is true of the new grants |
| `mirror_lag_seconds` starts again at an election | Read, not run. A new leader has no evidence of its own yet, as for [staleness](../docs/guides/dolt.md#when-the-source-is-gone). A stale mark outlasts the election |
| Dolt fails over to its standby, behind one address | Run with Dolt. An orderly failover was followed with a gap. One that lost a commit and a delete paused the mirror, as it must. So did an orderly one after which a branch was deleted before the mirror looked, since the standby is another store. To trust a standby that has the cursor's root was weighed: Dolt sends a root's chunks before it sets the root, so a failover between the two would undo the last change unasked |
| Primaries have different URLs in `mirrors` | Run with Dolt. [It did repeat](bugs/different-urls-pause-mirror.md) |
