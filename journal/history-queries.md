# Answering Dolt's queries about history

A replica could not stand in for a Dolt replica: it had no diffs, no ranges of the log, no search, and ran no procedures.

## What Dolt answers

We made a small database in Dolt 2.3.0 with a merge, renames, a changed key and a dropped table, and read its answers before writing
any code. 58 of them are recorded in `internal/sql/server/testdata/past.answers`. Some we chose not to copy:

- `dolt_diff_t` lacked an update that was made on one side of the merge. We compare every commit with every parent.
- `dolt_history_t` showed the value of a dropped column under a later one.
- The diff of a dropped table without a key showed two equal rows as one.
- The history of a table stopped at a change of its primary key.

## Conditions

The engine no longer calls its interface for tables that take filters. That left an index for each column that a condition might
name, or a rule of our own. With indexes the planner picks one, and a query about one key in one commit needs two. So a rule hands
each computed table the filter above it, and leaves the filter in place. The price is that a join's condition saves nothing.
We did not build the indexes.

A condition on the key becomes a range in the tree's differ, which skips the subtrees outside it. The rows of one commit are its
difference from an empty database, so `dolt_history_T` and `dolt_blame_T` needed no reader of their own.

## Search

We expected that naming the index's tables to the engine would be enough. The answers were Dolt's, but a search for one word took 4 ms
in 500 rows and 36 ms in 5,000: it scored every row. Reading through the engine's list of words brought both to about 1 ms or less. That list
gives a row once for each word, so we drop the repeats. The engine also finds a row by a hash of all its values, and so found nothing in
a table with a `TIMESTAMP` once the session had another time zone. It is now given the stored values.

## Procedures

The engine's interpreter hands each statement to a runner, and ours runs only those that read. Its source showed more to guard against:
a handler can swallow any error, so a refusal or a `KILL` unwinds as a panic; parameters stayed in the session and would hide columns from
later calls; and `SELECT ... INTO` lost its clause after one use, and started the procedure over unless it found exactly one row.
A nested `CALL` is refused, since caller and callee would share their parameters by name.

## Figures

Milliseconds, the median of nine runs with the `mariadb` client, on a busy machine. There are 50 commits of 10 updates each. The replica was
three hops from the primary.

| Query | 50,000 rows | 500,000 rows |
|---|---|---|
| `dolt_diff`, 500 rows | 5 | 7 |
| `dolt_diff_stat` | 4 | 6 |
| `dolt_commit_diff_T`, 500 rows | 8 | 6 |
| `dolt_diff_T` of one commit | 1 | 1 |
| `dolt_diff_T` of one key | 2 | 3 |
| `dolt_history_T` of one key | 2 | 2 |
| `dolt_blame_T` of one key | 2 | 3 |
