# Undoing many changes in one entry

## The problem

The runbook brought back one branch with three statements. A bot that deletes thousands, or a dropped database, needed a script that made an entry
for each, while readers saw the states in between.

## The plan comes from the log

No node keeps the refs of an earlier position, and it need not: a ref's first change after a position has its old target, and the primaries keep those chunks for
`min_history`. So the cost follows the changes since, and not the number of refs. The plan is tried by the function that the primary
makes entries with, so it shows a protected ref before anything is attempted.

The entry is an ordinary proposal, with a compare-and-swap on each ref. If a writer overtakes it, the next try reads only the log since the last. After 20 tries it gives up
and says to stop the writers. A command that makes each voter read its own log would never be overtaken, but voters prune at different moments, so they could
make different entries.

## A name that was taken meanwhile

If a branch was deleted and another created under its name, a forced move would keep the newcomer's incarnation, and a transaction that began on the
newcomer would land on the branch that came back. Two entries would show readers a moment without the branch. So an entry may now have the delete of a ref followed at once
by its create. Consumers of the feed knew that pair from resyncs, and the store applied it as it stood; only `Extend` had to learn it.

A ref that is at its old commit is left alone, even if it is another incarnation. Otherwise a repeated undo would replace all that the first brought back.

The default branch goes back with a whole database. The ceilings of `AUTO_INCREMENT` never do, and nor does a mirror's cursor.

## At 40,000 branches

`go test -tags gms_pure_go ./test/operations -run UndoADropped -v -args -undone-branches 40000`: three voters, a relay and a replica on one busy 32-core machine, over loopback.
Each branch has a commit of its own. The database is dropped, and every node collects, so the replica must fetch all chunks again. Each step is timed from the start of its command.

| Seconds, in three runs | | | |
|---|--:|--:|--:|
| Show the plan | 0.30 | 0.30 | 0.34 |
| Plan again and carry it out | 0.61 | 0.78 | 0.61 |
| Then until every node has it, with all chunks | 0.48 | 1.10 | 0.68 |

## A copy that escaped

A compare-and-swap on the refs of the plan says nothing about the others. A copy of a bad branch, made between the plan and its entry, fitted neither order: before the undo it would
have been deleted, and after it it would have been good. None of the first three options was built.

| Option | Why not |
|---|---|
| Require that the log has not moved | any write to any database defeats the undo |
| Each voter reads its log since the plan | voters prune at different moments, as above |
| Fence the pattern with an entry of its own | the fence needs an expiry, and blocks writers if the command dies |
| A **watch**: the proposal carries the digest of the refs under its pattern (chosen) | each voter reads those refs once. A command with one has a new kind, which only `undo` and two rare checks use |

With `--by`, the others are meant to go on working, and a watch would let any of them defeat the undo. Their writes outside the plan commute with it. The user's own do not, so the log
between plan and entry is read afterwards, and those refs are listed.

## Lives of a database

The lives of `atlas` and `Atlas` never overlap, so their changes can be followed by the ref's name alone. An entry has one database, so it cannot drop one spelling and restore the other.
Two entries would show a moment with neither, and SQL ignores the case anyway. So a database that exists keeps its spelling.
