# Large writes: sorting outside memory

All times are from a machine with 32 cores that was busy with other work, at a load average of 15 to 120. The bytes mean more than the times.

## The problem

A full batch of edits went straight into its tree ([holding edits back](edits-before-the-tree.md)). With scattered keys each batch
rewrote the whole index. Indexing 2 million scattered integers wrote 55 MiB in 3.2 s, and 10 million 1,150 MiB in 30 s.

## The design

A batch that came in order, and lies close together in the tree, still goes straight there. Any other becomes a sorted run in a nameless file.
The runs belong to the table's immutable version, as the batches in memory do, so savepoints and transactions of many statements needed nothing new.
When the tree is wanted, samples cut the keys into up to twelve ranges, each core merges all runs for its range into the old tree, and the results are spliced.
A new index has each core scan and sort a share of the rows, and is tested for uniqueness afterwards, by comparing neighbours.

The hard part was the duplicate check of an insert. I considered two ways and built one:

- **Find duplicates in the final merge.** It needs no memory and no searches. But `LOAD DATA`, `IGNORE`, `REPLACE` and upserts decide row by row, and with two unique keys
  whether a row loses depends on whether an earlier one did. That would have been a second set of rules for writes. Not built.
- **Search the runs.** Each run of a unique key keeps a Bloom filter of two bytes a key, and 32 runs of a tier are merged into one, so that few are asked.
  All rules stay where they were. The price is memory, which is capped at 16 batches' worth, and a cache miss for each run on each row.

I had earlier planned to make a tree of each batch and merge the trees. Files need no hashing, and leave no dead chunks in the stage.

## Figures

Two `INT` columns, both scattered, on one primary. Bytes are all that the process wrote, with the commit.

| Rows | Load | Bytes a row | Index | Bytes a row |
|---|---|---|---|---|
| 2 million (unique index) | 2.3 s | 42 | 1.0 s | 33 |
| 12 million | 14 s | 49 | 1.8 s | 58 |
| 200 million | 696 s | 57 | 46 s | 67 |

The largest run peaked at 2.3 GiB of private memory and 8.8 GiB of disk. The bytes are close to linear. The load's time is not: a row cost 1.2 µs at 12 million
and 3.5 µs at 200 million, on a machine that was twice as busy by then. The filters took 40% of the statement's own core. Asking them for a page of rows
at a time, on other cores, is the next thing to try.

My first version took 6 µs a row at 25 million, and I expected the disk or the filters to be at fault. Half was a binary search of the batch that had just been
sorted, and a quarter was making an empty tree for each row. That batch now keeps its hash table while a copy of its list is sorted.

After a load of 2 million random keys and an index, the rows and the index had the same addresses as in Dolt 2.3.0.

## Loading in order

Of a load of 200 MB that took 3.7 s, one goroutine spent 3.6 s parsing and converting. It now only splits lines. Pages of 1,024 lines are converted and
encoded elsewhere, and the statement's goroutine only checks keys. Three alternating runs of 1.2 million places, in seconds; ours include 0.04 s for the client to start:

| | `1252a5d` | Now | PostgreSQL |
|---|---|---|---|
| Load | 4.97, 4.45, 5.01 | 1.31, 1.22, 1.26 | 3.32, 3.02, 3.13 |
| `CREATE INDEX` | 2.72, 2.55, 2.64 | 0.45, 0.34, 0.45 | 0.74, 0.78, 0.67 |

The aim was half of PostgreSQL's time. The load meets it, and the index did in one run of three.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

### Loading files

- Files are UTF-8, UTF-16 with a byte order mark, or what `CHARACTER SET latin1` or `binary` says. A binary column
  gets the bytes of a `latin1` file, but `SET` cannot use those of a variable beyond ASCII (error 1235).
- A variable has the default collation of the `CHARACTER SET`, or without one that of the current database.
- Lines end as the statement says, by default in LF. If none in the first 64 KiB does, LF and CRLF stand for each other,
  unless the file or its last field is binary. CRLF always stands for LF after a number, a date, a document or an `ENUM`.
- Blank lines are skipped. An empty field, or a blank number, is NULL, except in a string column; a `NOT NULL`
  column refuses it.
- A line with the wrong number of fields, a value that does not fit its column, or a row that breaks a `CHECK` fails the
  whole load and is named. That holds for values from `SET` too, which cannot have a subquery. MySQL would store
  something else and warn. Send unwanted fields to a variable: `(id, @unused, name)`.
- The field of a generated column is passed over.

### Large writes

A load, an `UPDATE`, a new index or a rewritten table takes time and disk in proportion to its rows, in whatever order
their keys come. Scattered keys that outgrow memory are sorted in temporary files in the data directory, and go into
their index once. The files take about as much room as the new rows and index entries do uncompressed. They are freed
when the transaction ends or the node stops, even in a crash, and [`max_transaction_bytes`](../docs/reference/settings.md) bounds them.
They also [leave room](../docs/internals/storage.md#a-full-disk) for the node's data.

- A load is fastest in the order of the primary key, into a table without `AUTO_INCREMENT`, checks or generated columns.
  Create other indexes afterwards.
- Each commit, and each range read of an index inside the transaction, brings that index up to date, as does reaching a
  [limit](../docs/reference/tables.md#limits). With scattered keys that rewrites most of the index, so load them in one transaction.
- An `UPDATE` or `DELETE` of one table does not read or write the `TEXT`, `BLOB`, `JSON` and spatial values that it does
  not mention, unless the table has no primary key or has a virtual column. An upsert or a joined write reads them.

### Limits

| What | At most |
|---|---|
| A row, without its `TEXT`, `BLOB`, `JSON` and spatial values | 65,504 bytes |
| A key | 16,384 bytes; a primary key takes no prefixes and no large types |
| Edits in memory | two batches of 32 MiB for each index, and 256 MiB for each table, during a statement; 128 MiB between statements |
| Filters for unique keys that are on disk | about 2.5 bytes a row, and at most 16 batches' worth for each key |
