# Finishing a merge without a working set

A merge that clashed could only be refused. Dolt leaves the clashes in the branch's working set, where an editor resolves them and commits.
Here a branch is only a commit, and any voter may take the next statement, so a half-done merge has nowhere to live.

Storing one would need a new kind of state that replicates, expires and blocks other writers. That was not built. The editor instead
previews the clashes and gives the choice to the merge, which stays one atomic step. The price is that the choice is made for each table and
not for each row, and that a script which calls `dolt_conflicts_resolve` has to change.

The preview is the row merge itself, with the writes left out, so the two cannot disagree. It must run on a replica, which cannot stage
chunks, yet it makes some: merged ancestors, and large merged documents. Those go to 16 MiB of memory and then to a temporary file, behind a cache of its own.
A winner [takes only the cells that conflict](conflicts-by-cell.md).

The row merge swaps its sides in two places, to edit the side that changed more or that changed the schema. Until now nothing
in a merge of branches cared which was which. "Ours" does, so the merge now tracks both swaps, and a test forces each.

## Compared with Dolt

Two seeded runs made random edits to 300 rows with JSON documents on two branches, in Dolt 2.3.0 and here. The previews on a replica
three hops down had the same 59 and 45 rows. The tables were equal after `--ours`, `--theirs`, a revert, a cherry-pick and a squash.
The values of `dolt_conflict_id` are not Dolt's.

The first run found a trap. With autocommit, a write is a commit already, and the `dolt_commit` after it only adds an empty one with the
message, so cherry-picking that commit did nothing. Taking in the unnamed commits before it would also pick or undo other people's
writes, unasked. So that case is an error that says why, and both procedures take a range as one change.

## Figures

One side changed 1,000 scattered rows and the other 100, all of which clash. These are the client's times in milliseconds, for three runs
on loopback with one primary, on 32 cores with a load of over 60 from other work.

| Rows in the table | 100,000 | 1,000,000 |
|---|---|---|
| preview, on the replica | 9, 9, 9 | 15, 10, 10 |
| merge with `--theirs` | 9, 5, 6 | 13, 8, 6 |
| squash with `--ours` | 9, 12, 10 | 18, 15, 14 |
| cherry-pick with `--theirs` | 6, 6, 6 | 7, 7, 8 |
| revert of the last commit, which merges no rows | 2, 2, 3 | 2, 2, 2 |
