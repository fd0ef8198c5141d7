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
