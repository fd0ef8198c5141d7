# Foreign keys under the editor

## The problem

A table with a foreign key was read-only, so Django's first `migrate` failed. The engine has the checks and the cascades, but it expects a table
that can search its own unfinished edits, and it knows nothing of a transaction that is replayed on a newer head.

## Options

Only the last of each was built. The others were set aside after reading the engine's source, and have no figures.

**Where the engine's editor goes.**

- *Where the planner puts it,* around the statement's table. The shortcut of `LOAD DATA` and the hooks that leave blobs unread would each have
  had to learn of that wrapper. The planner also looks for keys on the outermost table, which a virtual column hides.
- *Under the table's own editor.* We fill in the engine's `ForeignKeyEditor` ourselves, and hide the keys from the planner in statements that change rows.
  The engine then takes `DELETE FROM parent` for a `TRUNCATE`, so `Truncate` deletes such a table row by row.

**Seeing the statement's own rows.** Edits wait in batches, which can be searched only by a unique key.

- *Settling the index before each search* writes tree nodes for every parent row that is deleted.
- *One snapshot, and a map of the rows written since.* Each candidate is read again by its primary key, so a row that two cascades reach is never stale.

**Races.**

- *A lock on the parent row,* in the transaction's footprint. Any update of the parent would then clash with every insert of a child, and
  `dolt_merge` would need a test of its own.
- *A test of the merged result.* Replays, the leader's queue and merges all share one merge. A new orphan differs from either side by a child that
  came or a parent that went, so only those rows are tested.

## The judge disagreed with its manual

The first run of the generator differed from MySQL 9.6 on many seeds. That server's `REPLACE` changed a parent without running its actions, and its
upsert refused a missing parent in a row that was never inserted. With `--innodb-native-foreign-keys` all 60 seeds of 81 statements agreed,
once the test also ordered `x` and `X` apart. Those answers are the recorded ones.

## Figures

These are single runs on a shared machine at a load of about 45, with three voters. Each parent has ten children. The small writes are medians of 50.

| ms | 100,000 children | 1,000,000 children |
|---|---|---|
| Inserting a child (in brackets, with an index and no key) | 3.4 (3.1) | 3.0 (2.9) |
| Deleting a parent and its children | 4.9 | 5.1 |
| Merging 100 new children with 50 deleted parents | 7.1 | 9.1 |
| `LOAD DATA` (with an index and no key) | 455 (112) | 5,774 (909) |
| Adding a key to the table | 327 | 3,805 |
| Deleting all parents | 550 | 7,099 |

A checked load gives up the shortcut and passes each row through the engine. That was not tuned.

Twelve clients on three voters inserted children and deleted 30 parents for ten seconds. 445 of their transactions failed on a foreign key at the replay.
None of the 14,048 commits had an orphan, and neither did 3,570 reads on a replica three hops down.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

### Races and merges

No statement locks a parent row. If the branch has moved, the commit tests the keys again on the new head. When one
transaction adds a child and another deletes its parent, the later one fails with
[error 1213](../docs/reference/sql.md#conflicts-and-locks), on whichever primary it runs. One that deletes or renumbers a parent also clashes
with a new child if it has given the key to another row. Other changes to the parent do not clash. A transaction clashes
with any change of the foreign keys of a table that it wrote.

A merge that would leave a child without its parent fails, and names the key and the value. It runs no cascade, so
delete the child or restore the parent on one side, and merge again. Both tests cost in proportion to the rows that
changed. The whole child table is read only if neither side has the key with both tables in their merged schemas.

### Dumps and loads

With `SET foreign_key_checks = 0`, as in a dump, nothing is checked and no action runs. Tables can then be created and
dropped in any order. Orphans that are written this way stay, and do not stop later commits or merges. A commit still
fails if a race would make a new one. A checked load takes about five times as long as an unchecked one.

Rows that arrive by `dolt push` or a mirror are taken as they are.

### Where foreign keys differ from MySQL's

- Both tables must be in the same database and branch. `SET DEFAULT` is refused.
- The two columns must have the same type and collation. Only the lengths of `CHAR`, `VARCHAR` and `VARBINARY` columns
  may differ. A virtual, `TEXT` or `BLOB` column cannot be in a key. If a key from Dolt breaks these rules, the writes
  that it would check are refused. That holds too between the `CONVERT TO` of the two tables, which needs
  `foreign_key_checks = 0`. To change such a column by `MODIFY`, drop the key and add it again.
- A merge knows a key that was given no name by its definition, through any renames. If two have one number, that of theirs gets another.
- A cascade goes at most 15 levels deep.
- The keys that refer to a deleted row act in the order of their names, as in InnoDB. So one that restricts refuses a
  child that only a later key would delete. MySQL 9.6 allows that, unless it runs with `innodb_native_foreign_keys`.
- Under `IGNORE`, a row whose cascade fails halfway fails the whole statement, where MySQL skips the row.
- An update that cascades through other tables back into its own is carried out, where MySQL refuses it.
- A `DELETE` or `UPDATE` chooses its rows as they were before its own cascades.
- The index that was made for a key stays when another index could serve it.
- MySQL 9.6 differs from earlier versions unless it runs with `innodb_native_foreign_keys`: its `REPLACE` may skip the
  actions. Here they run.
