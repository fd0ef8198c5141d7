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

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

`--ours` and `--theirs` take that side's value only in the cells, or keys of a JSON object, that clash. The row's other edits are kept.
A row that both sides added, or one deleted, goes to that side whole. The flags also settle clashes
that arose after your preview, and those over a column in doubt, by a guess unless you give `--column`; but the side that lacks such a column cannot
win away a new row. To mix the two within a table, first give a row the same values on both branches.
`dolt_revert` and `dolt_cherry_pick` take the same flags; theirs is then the change being applied. They
also take a range, such as `'HEAD~3..HEAD'`, as one change. The preview is only for merges.

A clash of schemas has no winner, and the summary counts it under `num_schema_conflicts`. Nor does a result that breaks
a unique key, a foreign key or a check. The preview lists up to 10,000 such rows, with the reason in `violation`, which begins
like `with --ours:` if it depends on the winner. A side that left such a row alone has the `diff_type` `none`. Two different changes
to one JSON array clash. Without any unique key an edit is a delete and an insert, so a side cannot lose a row that it
may have edited: undo its change first.
