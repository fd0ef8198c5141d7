# Checking the SQL fixes from outside

## The problem

All 35 known SQL cases were right, on a primary and a replica, as text and prepared. That says little about their neighbours.
Variations of them, about 470 statements with their setup, were therefore sent to a running cluster and to MySQL 9.6, and the answers compared.

## What it found

Subqueries, transaction boundaries and spatial functions held, where generated comparisons had run already. The faults were where none had.

| Fault | Cure |
|---|---|
| `CHANGE a b INT, CHANGE b a INT` succeeded and lost a column's values. After `MODIFY ... AFTER`, later clauses used the old order | see below |
| `JSON_TABLE` was wrong in 5 of 11 probes | its own iterator, on our JSON paths |
| The lexer drops the backslash of `'\_'`, and the keyword of `DATE '...'` | both parse, so the text is restated before the parser, and only if a cheap search finds a candidate |
| A column beside `BINARY 'x'` kept its collation | a cast, before an index is chosen |

## ALTER TABLE with several clauses

The engine plans all clauses against a schema that it predicts, and the prediction ignores moves. The first cure ran the statement in steps,
cut before each later clause about a column. Of 120 generated statements, 3 were still wrong: a new primary key after a move scrambled
the rows. Cutting there too left `ADD n INT AUTO_INCREMENT FIRST, ADD PRIMARY KEY (n)` wrong, and that cannot be cut, as the column is
valid only with its key. So a change of the key now sorts its schema by the table's real order. After that, 240 of 240 agreed.
Steps cannot give MySQL's meaning to a swap of names, which is refused.

## AS OF a time that the log has lost

Commits cannot tell a fast-forward from a commit, so such a time is refused. Refusing all before the log's first entry would also refuse
"ten minutes ago" after a quiet day, which is when it is wanted most. So the store keeps the time of the last entry that it pruned.

## UPDATE with mixed joins

The optimizer can lose a condition there, and our own loops do not fit the engine's `UPDATE`. No wrong row came from 1,200 generated
statements, so refusing the shape would mostly have refused right answers. It now skips the optimizer, at the price of nested loops.
