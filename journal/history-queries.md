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

## Corner cases

These add to the rules in [History and the change feed](../docs/reference/history.md).

### Procedures, call by call

Each is one atomic entry, and takes effect as if at one instant, sources included.

| Call | Does |
|---|---|
| `dolt_branch(['-f',] name [, start])` | creates a branch; with `-f`, also moves one |
| `dolt_branch('-d', name...)` | deletes branches that are merged into the current one, or into the default if the session is on a bare commit; `-D` deletes any but the current and the default |
| `dolt_branch('-m', ['-f',] [old,] new)` | renames; `-c` copies |
| `dolt_checkout(branch)` | switches this session; `('-b', name [, start])` creates first, and `-B` may overwrite |
| `dolt_commit('-m', message)` | ends the transaction, and returns the hash. It [owns earlier writes](../docs/reference/history.md#commits-after-autocommitted-writes) that had no message. With nothing to describe it returns the head and a warning. Takes `-a` or `-A`, `--author`, `--date`, `--allow-empty` and `--amend` |
| `dolt_add(...)` | nothing |
| `dolt_reset('--hard' [, revision])` | drops the transaction's edits and moves the branch. If it would do neither, and the last write was committed without a message, it fails and names the commit to go back to |
| `dolt_merge(revision)` | fast-forwards or merges, or refuses and names the clashes. It brings all that was confirmed on a branch before it began, and runs again if that branch is rewritten meanwhile. Takes `--no-ff`, `--ff-only`, `-m` and `--author`, [`--column`](../docs/reference/tables.md#merging-across-changed-columns), and [`--ours` or `--theirs`](../docs/reference/tables.md#finishing-a-merge-that-conflicts). With `--squash` it makes one commit with one parent |
| `dolt_revert(revision...)` | adds a commit for each, which undoes its change from its first parent; all or none. Takes `--ours`, `--theirs`, `--column`, `--allow-empty`, `-m` and `--author` |
| `dolt_cherry_pick(revision)` | repeats the change of a commit that is not a merge, with its author and message. Takes the flags of `dolt_revert` |
| `relaychain_publish(revision, branch)` | commits that state [without its history](../docs/guides/publishing.md#release). Takes `--tables=a,b`, `-m` and `--author` |
| `dolt_tag(name [, revision])` | creates a tag, with `-m` and `--author`; `('-d', name...)` deletes |

### Refs and the log

| Name | Holds |
|---|---|
| `dolt_branches`, `dolt_tags` | the database's refs. A condition on the name, or on its prefix, reads only those |
| `dolt_log` | the history of the revision. A condition on `commit_hash`, or `ORDER BY date DESC LIMIT n`, reads only a few commits. [The function of that name](#functions) takes ranges |
| `relaychain_log` | the database's changes: `position`, `ref` (such as `refs/heads/main`), `incarnation`, `kind`, `old_hash`, `new_hash`, `time`, `user`. A condition on `position` reads only that range. A new follower gives error 1297 for a range that it has yet to fill in |
| `hashof(revision)`, `active_branch()` | a commit's hash; the current branch or NULL |

`kind` is `create`, `move`, `force` (not a fast-forward), `jump` (either, within a resync) or `delete`. Where the node was resynced there is one row of
kind `resync`, and then the changes that the jump implied, all at one position. A row of kind `gap` marks an entry of a
mirror that [may lack changes](../docs/guides/dolt.md#every-change-or-a-marked-gap) of its source. A range that begins inside
the pruned part of the log is an error; a query from the start gets what the node has, and a warning.

### Functions

`FROM, TO` may also be one argument: `'FROM..TO'`, or `'FROM...TO'` to start from their merge base. Arguments may be
parameters or variables, but not columns or subqueries.

| Function | Gives |
|---|---|
| `dolt_diff(FROM, TO, TABLE)` | the rows that differ, each side with the columns that it had. It follows a renamed table |
| `dolt_diff_stat(FROM, TO [, TABLE])` | counts of rows and cells |
| `dolt_diff_summary(FROM, TO [, TABLE])` | the tables that were added, dropped, renamed or modified |
| `dolt_schema_diff(FROM, TO [, TABLE])` | both names and both `CREATE TABLE` statements of each table whose name or definition differs |
| `dolt_log(...)` | commits. It takes revisions, `^A`, `A..B`, `A...B`, `--not`, `--all`, `--tables`, `--merges`, `--min-parents`, `--parents` and `--decorate` |
| `dolt_merge_base(A, B)` | the hash of their nearest common ancestor |

### Tables

These show the table `T` with its present columns, matched by name. An earlier value that does not fit its column's
present type is NULL, with a warning.

| Table | Has | Conditions that save work |
|---|---|---|
| `dolt_diff` | the tables that each commit changed from its first parent | `commit_hash` |
| `dolt_diff_T` | the rows that each commit changed from each parent | `to_commit`, `from_commit`, the key |
| `dolt_commit_diff_T` | the rows that differ between two revisions | `from_commit` and `to_commit`, which are required; the key |
| `dolt_history_T` | every row of every commit | `commit_hash`, the key |
| `dolt_blame_T` | the last commit that changed each row | the key |

A diff reads only what changed, unless a column was dropped, moved or given another type, or the primary key changed;
then it reads the whole table. A condition saves work if it is in the `WHERE`, and compares the column with constants by
`=` or `IN`. For the leading columns of a key, those must be integers or texts, and integers may also have a range. The
condition of a join saves none. A query about one key still visits every commit, and `dolt_blame_T` keeps the keys that
it is asked about in memory.

The times of commits, tags and log entries are in the session's `time_zone`, as `NOW()` and `AS OF` are.

### Views and search

A view that is read `AS OF` a revision has the definition that it had there. So does a full-text index.

Where a view or a stored procedure names its own database, as in `atlas.roads`, it means the revision in which the view
or procedure was found. To read one branch from all of them, name it: `` `atlas/main`.roads ``.

`MATCH ... AGAINST` searches the full-text indexes that Dolt built, in natural language mode, with Dolt's scores.

### Stored procedures

`CALL` runs a procedure that came from Dolt, on any node. It may use variables, loops, cursors and handlers, `SELECT`,
and `SET` user variables. When it comes to any other statement, such as a write, a locking read or another `CALL`, it
ends with error 1235, which no handler can catch. Nor can one catch error 1297 or 3170. Variables and parameters have
their declared types, and start as NULL, as in MySQL; Dolt starts them at zero. A text has its declared collation, or
else its database's, but a column's comes first, unless the variable declares `utf8mb4_bin` and the database does not.
As in Dolt, handlers are for `NOT FOUND` or `SQLEXCEPTION`, and the client gets only the last result. An `OUT` parameter
takes a user variable, or a placeholder, as JDBC's `CallableStatement` sends.
A `FLOAT(6,2)` variable is rounded to its places when it is assigned or compared, but is shown and computed with as a
plain `FLOAT`.
For another revision, write ``CALL `atlas/feature`.name()``.

### Differences from Dolt 2.3

- `WORKING` and `STAGED` mean the head, and are refused in a transaction that has written.
- `dolt_log` always fills `parents`. It fills `refs` only with `--decorate`, which reads every branch and tag.
- `dolt_diff_T` has the changes of every commit. Dolt leaves out some on one side of a merge.
- After a change of the primary key, all rows count as removed and added. Dolt stops there, or leaves the table out.
- A dropped table without a key shows each of its equal rows, and a search returns a row once however many of the words
  it has.
- Rows come in no promised order, so use `ORDER BY`.
- `dolt_schema_diff` spells definitions as `SHOW CREATE TABLE` does here, and gives an error for a table that neither side has.
- `dolt_patch`, `dolt_column_diff` and `dolt_query_diff` are absent.
