# Merging rows that changed shape

*This describes [work that was never released](README.md), and not the product.*

## The problem

A merge paired rows by their stored keys, and compared stored bytes. Two everyday cases broke that.

- `ogr2ogr` makes tables with `UNIQUE NOT NULL` and no primary key. Dolt stores such a row under its hash, so an edit is a delete and an insert. When we had deleted a
  row and they had edited it, `--ours` settled the delete, took the insert, and reported success with their row. When both had edited it, the two inserts broke the
  unique key, which has no winner.
- Any change of a column's type that was not a longer text refused the merge. One `ALTER` on main stranded every branch that had touched the table.

## Rows without a primary key

| Option | Verdict |
|---|---|
| Make the unique key the primary key when the table is created, as InnoDB does | It changes the stored form from Dolt's, and does nothing for tables that exist or are mirrored |
| Collect the deletes of a side in memory, and match the inserts | Memory grows with the change |
| **Look the row up in each side's unique index** | Taken. Two lookups for each changed row, and no state. A seeded test merges the same edits with and without a primary key, and wants the same rows |

With no unique key, or a NULL in it, nothing says which insert belongs to which delete. Dolt treats the table as a bag, and so did we. But then `--ours` can keep their
edit. It is now refused if the losing side both removed the row and added any, which also refuses some merges that would have been right.

## Widening

The rows of the side with the old schema were already restated in the new one, to fill added columns. That step now converts values too, where one type has all the
values of the other. It also runs from the wider type to the narrower, which a cherry-pick onto an old branch needs; a value that would change refuses the merge.

Converting between any two types, as `ALTER` does, was left out: a lossy conversion can make a changed value equal its base, and the edit would vanish without a clash.
If both sides widened a key alike, their rows cannot be paired with the base's by their bytes, and the merge is still refused.
