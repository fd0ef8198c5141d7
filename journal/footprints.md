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
