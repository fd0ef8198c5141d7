# Merging rows that changed shape

## The problem

A merge paired rows by their stored keys, and compared stored bytes. Two everyday cases broke that.

- `ogr2ogr` makes tables with `UNIQUE NOT NULL` and no primary key. Dolt stores such a row under its hash, so an edit is a delete and an insert. When we had deleted a
  row and they had edited it, `--ours` settled the delete, took the insert, and reported success with their row. When both had edited it, the two inserts broke the
  unique key, which has no winner.
- Any change of a column's type that was not a longer text refused the merge. One `ALTER` on main stranded every branch that had touched the table. So did
  a renamed table, and nearly any two changes of one schema, even equal ones. With tens of thousands of branches, nobody could change a schema.

## Rows without a primary key

| Option | Verdict |
|---|---|
| Make the unique key the primary key when the table is created, as InnoDB does | It changes the stored form from Dolt's, and does nothing for tables that exist or are mirrored |
| Collect the deletes of a side in memory, and match the inserts | Memory grows with the change |
| **Look the row up in each side's unique index** | Taken. Two lookups for each changed row, and no state. A seeded test merges the same edits with and without a primary key, and wants the same rows |

With no unique key, or a NULL in it, nothing says which insert belongs to which delete. Dolt treats the table as a bag, and so did we. But then `--ours` can keep their
edit. It is now refused if the losing side both removed the row and added any, which also refuses some merges that would have been right.

## Migrations

The rule: merge the schemas part by part, restate each version of a row exactly in the result, and merge the rows as ever.

### Which changes of type

Converting between any two types, as `ALTER` does, is unsafe: rounding can make a changed value equal its base, and the edit vanishes without a clash.

| Option | Verdict |
|---|---|
| A list of the types that hold all values of others | Built in `1b4eab5`, and never released. Each pair that the list lacks strands branches, such as `INT` to `BIGINT UNSIGNED`, `ENUM` to `VARCHAR`, or another collation. The list now only joins two widenings of one column |
| **Convert as `ALTER` does, and require that the value converts back to itself** | Taken. Two values then never become one. It judges values and not types, so it also serves a narrowing, and a cherry-pick onto an older branch |

The round trip proves nothing in two cases. Nobody recorded the time zone in which a `DATETIME` became a `TIMESTAMP` ([below](#time-zones)). And another collation of a key
changes which keys are equal, which is refused.

It proved too much for texts. `TEXT` to `JSON` refused each document that was not spelt as the server prints it, and `VARCHAR` to `DECIMAL(5,2)` refused `1.5`.
So a text may also come back as the same JSON value, with numbers compared exactly. That does not hold where the value tells rows apart.

A value of the *base* may not fit either: main cleans the data and then narrows the column. Nobody can mend a base, so to refuse would strand the branch for ever. But such a value
proves that main changed the cell. Main's value stands, and any other change to it is a conflict. Reading it as NULL would be simpler, and hides that conflict when main cleaned it to NULL.

### When both sides migrated

| Option | Verdict |
|---|---|
| Run one side's `ALTER` statements on the other | Commits do not have them |
| Walk all three tables together, each in its own layout | Not built. It is a second merge of rows, with its own handling of winners, previews, tables without keys and columns that were added again. A new type can also reorder a key |
| Give both sides the merged schema, and then merge | Wrong. One side fills the NULLs and then says `NOT NULL`; the other's rows fail that until they are merged |
| **Give one side the merged columns, give the base the other's, merge, and add the constraints last** | Taken. It comes down to the case in which one side migrated. A step that changes no stored row shares the tree |

A column that both sides added needs a value in the base, which counts as no edit. Its present default is the wrong one. Django adds a column with a default and
then drops the default; a branch that then writes 0 would seem to have left the row alone. So the default is read from the commit that added the column. If the sides differ
in it, or it varies, the base gets NULL, and two different values clash. If both squashed those steps, only the last default is known.

Rough figures, of one run each on busy cores. The table has 524,288 rows. Main widens its key, which takes 880 ms, and the branch edits one row.

| The branch also | Into main | Into the branch |
|---|---|---|
| does nothing | 0.7 ms | 0.4 ms |
| adds a nullable column | 1.0 ms | 0.8 ms |
| adds an index | 171 ms | 116 ms |
| widens the key too | 1,169 ms | 938 ms |
| adds a column with a default | 1,212 ms | 2,086 ms |

### Renamed tables

Tags outlast a rename, but all tables that were created under one name have the same. So edits follow a table only if just one new table has its tags, and the commits
show renames that lead there. They do not follow `DROP t`, `CREATE t`, `RENAME t TO u`.

### Time zones

| Option | Verdict |
|---|---|
| **Refuse** | Taken. It also refuses two sides that had run the same `ALTER` |
| Assume UTC | A team in Paris would get its branches' rows an hour or two off, in silence |
| Record the zone in the schema | Not built. Dolt's commits and all earlier ones lack it, and equal tables would get different hashes |
| Convert in the merging session's zone, and have the migrated rows bear it out | Built in `3dc48869`, and removed. Up to 512 rows of the base are converted, and compared with the side's own |

Some witnesses have been edited since. My first rule took any shift by whole quarter hours, under a day, for another zone. The first test, which moved an appointment
by 20 hours, was then refused. Now one exact match narrows that to two hours, which is all that summer time explains.

It is evidence and no proof. A migration in London of rows that are all from winter passes for one in UTC. And an edit by exactly an hour refuses a merge that would be right.
The first of those puts summer values an hour off in silence. That is a wrong answer, and a refusal is only a nuisance, so the refusal came back.

### Another character set

Two changes of a type were joined only if both were widenings, and no change of collation is one. Now the base and the other side are first converted as `CONVERT TO` would,
and the old rule does the rest. That also joins a longer `VARCHAR`. Members that become equal clash, and so do the rows under a unique prefix.

### A copy that is swapped in

Tags come from the name under which a table is created, so a copy shared none, and seemed to have another primary key.

| Option | Verdict |
|---|---|
| Let `CREATE TABLE ... LIKE` keep the tags | Every copy would look like a rename of its model, and it does nothing for Dolt's commits |
| Pair the columns of the base and the head by name | Wrong once a column has been renamed on either side |
| **Pair them by name at the swap, and give the older versions the copy's tags** | Taken. Only a schema is rewritten, and all rules for replaced tables then apply as they are |

At first any table passed for a copy. Now [its rows must prove it](bugs/merge-takes-any-table-for-a-copy.md).

A copy that lacks one column and has a new one stays refused. The `INSERT ... SELECT` may have renamed it, and the other side's new rows would lose that value.

### A required column beside new rows

This stays refused, since there is no right value. Filling in zero [was a bug](../../bugs/merge-invents-values.md). The branch is not stranded: it runs the same migration and fills its
own rows, which a test now holds for both usual forms.

### Transactions

A transaction's replay takes none of this. It still clashes with any change of schema or name, for [the reasons that `ALTER` does not merge](../../altering-a-busy-table.md).

### What went wrong

"Both sides changed its schema" had also been guarding a column that one side dropped and added again. My first version lifted it for one direction of that, and merged an
edit of the old column into the new one. An existing test failed at once. That case stays refused.

`TestMergingMigratedBranchesEqualsMigratingFirst` draws from 23 migrations for each side, among random edits. It compares both merges, a cherry-pick and a crosswise merge with one
branch that migrated first, and builds each index anew to compare hashes. 800 seeds passed. With a new index left empty on purpose, it fails.
