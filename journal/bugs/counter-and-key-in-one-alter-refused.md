# An `ALTER TABLE` that moves a key of an `AUTO_INCREMENT` column or of a foreign key is refused

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of recent fixes beside MySQL 9.6, at 5e2b6576. Random mixes of clauses, run
on both, showed the other cases.

**How it showed.** `MODIFY id INT AUTO_INCREMENT PRIMARY KEY` and `DROP PRIMARY KEY, DROP id, ADD PRIMARY KEY (a, b)`
got error 1075. `DROP INDEX a, ADD INDEX b` got 1553 where a foreign key could use either. Also refused were a
constraint written before its column, a change of type written before the drop of its foreign key, the drop of a primary
key's only column, and `DROP INDEX` with the name `PRIMARY`. In the other direction, `ADD x INT AUTO_INCREMENT PRIMARY
KEY` was accepted beside a primary key, and an `AUTO_INCREMENT` column could lose its last index.

**Cause.** The clauses run one after another, and each table on the way had to be valid. The
[first fix](dropping-both-key-columns-refused.md) moved clauses only in the patterns that it knew.

**Fix.** `internal/sql/compat/alterorder.go` runs the clauses in fixed phases, however they are written: drops of
constraints, drops of indexes, columns, new indexes, new constraints, the table's name. `alterinterim.go` bridges them:

- A foreign key or an `AUTO_INCREMENT` column that waits for a new index has an interim one. The drop of that one is
  where the result is judged.
- A column that stops being `AUTO_INCREMENT` does so first. If it stays, a new one counts on from it, as in MySQL.
- An interim column keeps each row's place in the old primary key, by which a new `AUTO_INCREMENT` column numbers them.

Adding the new column before the key goes, as the first fix did, was given up: an earlier clause may have to free its
name or make its place.

Three statements that MySQL 9.6 refuses are accepted: one that repeats `PRIMARY KEY` on the key's only column, one that
takes `AUTO_INCREMENT` from a column that a foreign key refers to, and one that leaves such a column with an index that
is not unique on it alone.

Still refused, before anything changes: the drop of one column of a primary key of several, and a `MODIFY` that spells an
`AUTO_INCREMENT` column in another letter case while its primary key is replaced.

**Test.** `TestAnAlterMovesAKeyToOrFromAnAutoIncrementColumn` and `TestAnAlterKeepsTheIndexesThatForeignKeysNeed` in
`internal/sql/compat/alterorder_test.go`, which fail without the fix.

**Cost.** An interim index is built and carried through the statement's rewrites. A statement that drops the primary key
and adds an `AUTO_INCREMENT` column rewrites the table twice more, for the interim column.
