# An `ALTER TABLE` is refused for a fault that exists only between two of its clauses

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** `DROP kind, DROP ref` got error 1062 where those two were a unique key. `DROP PRIMARY KEY, ADD
PRIMARY KEY (id, b)` got 1075, and `RENAME TO u, ADD x INT` 1146. `ADD UNIQUE (n), RENAME COLUMN n TO m, ADD n INT` put
the key on `m`.

**Cause.** The clauses run one after another, in the order written, and each table on the way had to be valid. MySQL
builds only the last.

**Fix.** `internal/sql/compat/alterorder.go` orders them. A unique index that the statement drops, or leaves without a
column, goes before its values change. A generated column goes before its inputs, a new index comes after its columns
have their names, and the table's own rename is last. An `AUTO_INCREMENT` column has an interim index until its key is
there.

The order has since become one of fixed phases: see [the later bug](counter-and-key-in-one-alter-refused.md).

**Test.** `TestAnAlterIsJudgedByTheTableThatItEndsIn` and `TestAnAlterKeepsTheIndexesThatForeignKeysNeed` in
`internal/sql/compat/alterorder_test.go`, which fail without the fix.

**Cost.** A statement that needs the interim index builds it, and keeps it through one or two rewrites.
