# Footprints: what a transaction depends on

## The problem

A replay found clashes by diffing the transaction's root against its base. A row set to the value that it had is not in that
diff, and neither is a row that was read. On three primaries at `1252a5d`, two concurrent `UPDATE r SET live = (id = N)`
left two live rows 200 times of 200. Two transactions that each checked a sum and then withdrew both committed 100 times of 100,
under each of `FOR UPDATE`, `LOCK IN SHARE MODE`, `SERIALIZABLE`, and a lock on a separate guard row.

## Options

Only the last was built. The others were set aside by argument, not by measurement.

- **Real locks in the primary group.** They would give `NOWAIT` and `SKIP LOCKED` a meaning, but cost a Raft round for each
  locking statement, and need leases and deadlock detection.
- **Record every written key.** Bounded memory would force a large load to widen to ranges, and so to clash with writers that
  it does not clash with today.
- **Protect all that an `UPDATE` scans,** as InnoDB does. Where MySQL waits we would fail, for every update without an index.
- **Record only what the diff cannot show:** ranges read under protection, and rows that end as they began.

To know that a write restores a row, the writer would have to look it up in the base. It skips that while keys come in
ascending order, and for an insert into a table that has lost no row, since then the write cannot undo an earlier one.
In a profile of a million inserted rows and three updates of them all, that bookkeeping was 2.8% of the samples. Noting the million rows
of the one update that changed nothing was 4.7%.

Ranges are kept as sort keys, so a footprint is plain bytes, and any voter can check it from two roots.

## The guard row

Checking only what was locked is not enough. If two transactions lock one row, read other rows plainly and write different
ones, nothing that either locked has changed. MySQL is right there because the second waits, and takes its snapshot afterwards.
A mark for each lock would need a place in the log. Instead a transaction that holds a lock protects all its later reads.
That leaves a rival that really changes the guard row, without locking it, and commits second. For that one, a commit
does leave a small mark: see [the guard row that is updated](bugs/q11-guard-row-updated.md).

## Result

The same runs give 0 wrong of 200, and 0 of 100 under each of the four kinds of protection.

## Mistakes

- Fast lookups read a branch's head without opening it, so they passed by the footprint. The table of rivals in the tests caught that.
- An update's target was first found by the name in the schema, which is not the alias. The fallback locked the whole table: safe, but it clashed needlessly.
- Halving the ranges once when they overflowed let their number creep past the bound, by one or two each time.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

A change counts even if it was
changed back, as a lock row is. A merge, a reset or a push counts as one change, however many commits it brings.

| The transaction | Fails if another has |
|---|---|
| wrote a row, even to the values that it had, or wrote it and then undid that | changed, added or deleted that row |
| took or gave up a value of a unique key | done so too |
| wrote a table | changed its schema, left it with other foreign keys, or dropped or renamed it, even if one like it has taken its place |
| deleted a parent, or changed its key | changed, added or deleted one of its children |
| emptied a table, with `TRUNCATE` or a `DELETE` without a condition | changed the table |
| read with `FOR UPDATE`, `FOR SHARE` or `LOCK IN SHARE MODE` | changed, added or deleted a row in a range that was read, or changed the table's schema |
| wrote by a statement that is a transaction of its own, or, above `READ COMMITTED`, by one with a subquery, a `SELECT` or a join | changed, added or deleted a row in a range that this statement read |
| wrote anything under `SERIALIZABLE`, or ran an `UPDATE` or `DELETE` there that matched nothing | done so to anything that it read |
| read a diff, a log, a hash or a list of refs with a locking clause, after a lock or under `SERIALIZABLE`, and wrote | moved, made or deleted one of those refs |

Other reads see the transaction's snapshot and are not checked. In a longer transaction below `SERIALIZABLE` that includes
the rows that a plain `UPDATE` or `DELETE` looked at and did not match, which MySQL would lock. To copy from a busy table
without a clash, read it `AS OF 'HEAD'`: only a locking clause and `SERIALIZABLE` check a read `AS OF` a branch.
They check one of a tag or of `main~1` too, which clashes if that ref moves or goes. Rows of a hash are never checked.

### Ranges

- A range is the part of an index that the statement searches, with both ends. For a lock, `LIMIT` does not narrow it. A search without an
  index, or through a prefix or spatial index, covers the whole table.
- A locking clause covers every table of its statement, also with `OF`.
- A transaction keeps 16,384 ranges for each branch. Past that it joins neighbours, so it may clash over a row between
  them.
- A range stays protected after `ROLLBACK TO SAVEPOINT`.

### Locking one row to guard others

A lock leaves no mark in the data, so two transactions that only lock the same row do not clash over it. Instead, once a
transaction has locked a row, or written one without changing it, everything that it goes on to read on that branch is
checked.

A transaction that changes the guarding row without locking it is checked in the same way, if another that had locked
the row has committed to the branch meanwhile. A lock on a range, on more than four rows, or through a secondary index
counts here as a lock on the whole table.

### Locking reads that are refused

These get error 1235:

- `NOWAIT` and `SKIP LOCKED`. Leave them out, and run the transaction again after error 1213.
- A locking clause in the definition of a view.
- The commit of a transaction that wrote to one database, and locked rows or history of another or read them under
  `SERIALIZABLE`. Other branches of the same database are checked.
