# Small writes that grew with the table

`UPDATE ... WHERE id BETWEEN 10 AND 12` scanned its table, and nobody had noticed, since only one spelling had been timed. So I timed 28 ordinary writes,
as text and prepared, on 120,000 and 1.2 million rows. On the larger table, ten took from 0.2 to 6 s where most took 3 ms.

## Conditions

go-mysql-server sends a write of one table through a short list of rules, which lacks those for `BETWEEN`, `NOT`, `LIKE` and `ORDER BY ... LIMIT`. It picks that list
before any hook runs. We now apply the missing rules ourselves, unless every condition is `column = literal`. That mended seven of the ten. An eighth,
`(a, b) IN (SELECT ...)`, scanned in `SELECT` too, and now gets a list of its first column's values.

Giving writes the rules of reads would also have given them a fault: the rule for `LIKE` compares with the pattern's text, backslashes included, so a `SELECT`
missed rows. It also left the range open under most collations. Both are corrected. Sorting by an index for a write without `LIMIT` was taken out again, since it hid
a scan from `sql_safe_updates`.

Two still grow, as in `SELECT`: `OR` across two indexes (0.1 s), and a wide range on one index with `ORDER BY` another and `LIMIT` (2 to 3 s).
A test counts the chunks that each spelling reads, with no cache.

## Large values

The engine passes whole rows through an `UPDATE`, so changing an `INT` beside a 20 MB blob read and hashed the blob: 140 to 245 ms of CPU. Large columns that the plan
never mentions now read as NULL, and the writer keeps the stored field of any large column whose value is the same before and after. That takes 1 to 2 ms.
I first meant to tell the writer which columns were unread. With the rule about equal values it needs no telling, so the two cannot disagree and store a NULL.

Whether a value of middling size goes into a blob depends on the rest of its row. Such a value is read and placed again, so that equal rows still give equal trees.
