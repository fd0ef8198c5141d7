# Altering a table that others write

## The problem

An `ALTER TABLE` of 2 million rows takes seconds, so a write to the same table nearly always lands meanwhile. The `ALTER` then clashed, and ran again while it held the
branch. Every writer of the branch, to any table, waited for that second run and for its 250 MB to reach the voters.

## Options

| Option | Verdict |
|---|---|
| Hold only the table | The turn belongs to a ref, on every voter. The table's own writers would still wait 10 s |
| Merge the first run's result, as a branch is merged | Read, and not built. A merge converts rows by rules of its own, which suit two branches and not two transactions in a row. It keeps `b DEFAULT (a + 1)` as computed from the old `a`, though the log shows the `UPDATE` of `a` first. It also refuses a new primary key, a dropped column that was written, and most changes of type |
| **Run the statement itself on the rows that changed** | Taken |

Most `ALTER`s treat each row by itself. So f(new) = f(old) − f(rows that went) + f(rows that came). Both sets are put into small tables of the old schema, in the place of the
real one at the branch's new head, and the engine runs the same statement on each. Conversions, defaults, generated columns, checks and errors are then the statement's
own. Unique keys are checked as the results go into the first run's table. This is one more way to replay, so the rounds of catching up, and sending ahead, work as they do for any big transaction.

The whole second run remains for all that is not provably row by row:

| Case | How it is noticed |
|---|---|
| Another changed the schema, or the table was renamed or dropped | beforehand |
| An `AUTO_INCREMENT` column comes or goes | beforehand: its values depend on all other rows |
| The statement changes foreign keys, and the table at their other end was written | beforehand: rows that stayed may be orphans now |
| A default such as `UUID()`, on a row that was changed or deleted | f(rows that went) is not what the first run has |
| A new row breaks the change | the small run fails. The whole run then gives the error, with the right row number |

## Figures

Rough: one run each on four busy cores, with 2 million rows, a replica 80 ms away at 300 Mbit/s, one write a second to the table, and ten to another.

| | Worst write to the other table | To the same table | The `ALTER` | Stored |
|---|---|---|---|---|
| `ADD COLUMN b INT NOT NULL DEFAULT 0`, before | 9,916 ms | 9,196 ms | 13.1 s | 495 MB |
| after | 20 ms | 12 ms | 10.7 s | 248 MB |
| `ADD INDEX`, before | 586 ms | 290 ms | 2.3 s | 27 MB |
| after | 39 ms | 3 ms | 1.6 s | 27 MB |
| `MODIFY kind BIGINT`, before | 12,252 ms | 11,478 ms | 17.5 s | 553 MB |
| after | 28 ms | 5 ms | 13.2 s | 277 MB |

## What went wrong

My first version lost the others' writes. It read the small tables' trees, which lack edits that are still pending. The tests compare each race with the same statements
in a row on another node, and failed at once. The result must now also have as many rows as the head has.

A later check made 5,000 random races of about 80 kinds of `ALTER`, on keyless, spatial, collated, generated and foreign-key tables. The table's hash, which
covers every index, was each time that of the same statements in a row. Only the next value that `SHOW CREATE TABLE` gives for `AUTO_INCREMENT` differed at
times, as after a failed insert on the other server.
