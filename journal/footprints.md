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
That leaves one case open: a rival that really changes the guard row, without locking it, and commits second.

## Result

The same runs give 0 wrong of 200, and 0 of 100 under each of the four kinds of protection.

## Mistakes

- Fast lookups read a branch's head without opening it, so they passed by the footprint. The table of rivals in the tests caught that.
- An update's target was first found by the name in the schema, which is not the alias. The fallback locked the whole table: safe, but it clashed needlessly.
- Halving the ranges once when they overflowed let their number creep past the bound, by one or two each time.

## What a write read

At `9cc68fa`, four bots that each claimed 100 tiles by an autocommitted `INSERT ... SELECT ... WHERE NOT EXISTS` left 263 rows. Such a
statement's reads were in no footprint. Above I had set aside protecting all that a write scans, because we fail where MySQL waits.
That does not hold for a statement that is a whole transaction: it runs again in its turn, and the client sees nothing. So all its
reads are now protected. Within a longer transaction only a write with a `SELECT` or a join is, since its edits say nothing of what it read.

Checking a footprint opens two roots and diffs them while the branch's other writers wait. `BenchmarkOneRowWriters` has 16 writers of
one branch, on a node in memory and a busy machine. These are µs a write, in three alternating runs.

| | By primary key | By another unique key |
|---|---|---|
| `9cc68fa` | 190, 162, 152 | 168, 157, 151 |
| A row that is read by its primary key and then written is left out | 178, 163, 162 | 374, 384, 365 |
| So is one read by any unique key (`36c7efa`) | 160, 156, 161 | 160, 145, 151 |

So the check costs such writers 2.3 times, and one that finds its row by a scan or a key that is not unique still pays that.
The lookup of views that every statement makes is left out too.

An entry can expect other branches of its database to stand still, and a second run takes the turns of all the branches that it read.
For another database there were three ways. Refusing, as for locks, would end `INSERT INTO a.t SELECT * FROM b.t`. Entries that span
databases would change the log for one rare race. Holding both turns during the check needs neither, and was built first. But an
election, a merge, a push or a mirror could still slip in. A proposal can now watch a ref of any database, which makes it exact with no
change to the entries. A source that keeps changing the rows that were read fails the statement with a clash.
