# Sketches on idle cores

**Problem.** With [recipes](recipes-for-writes.md), a long write still ran on one core while 31 were idle. Moving 3,000 points took
51 to 64 ms of a lag that may be 90 in all. The profile had no peak: three quarters of it converted, searched, decoded and
encoded, none of which depends on the row before.

## The options

| Option | Judgement |
|---|---|
| A second writer on stored tuples, on all cores | Not built. Unique keys, foreign keys, locks, `IGNORE` and the counts would exist twice |
| Only read the leaves ahead | Not built. Searching is a fifth of an upsert of warm rows |
| A writer for each part of the keys, joined at the end | Not built. Two rows of one statement can meet in a unique key, and errors and generated keys go by order |
| **Work out ahead what each step will compute, and keep the one writer** | Chosen |

Up to seven helpers make a **sketch** of each row, in parts of 16: its values, the stored row, the revised row, and the index
entries of each. They call the functions that the statement would. The statement's goroutine takes every row through all its
steps as before, and a step uses a sketch's result only if its inputs are the same. So nothing has to know when a sketch is
outdated: a key that comes twice finds another stored row, and is computed again.

- A helper's session swallows warnings, and the step that warned is dropped. The statement then warns, with its row number.
- A helper may neither read nor write a blob, which bounds its memory. Such rows gain only their search.
- The engine's expressions note their types in themselves as they run, so each helper has a clone.
- Checks, foreign keys and generated keys stay with the statement.

`TestRecipesWriteAsPlansDo` now has more long lists, and keys that repeat. Under the race detector it found my one fault: the
first write of a transaction changes the storage that the helpers were reading through.

## What it gained

An idle machine with 32 cores, three voters, a relay and a replica. These are medians of one run each, in ms before `COMMIT`.
The second column also has the smaller changes below.

| | Before | After | Target |
|---|--:|--:|--:|
| An upsert moves 3,000 points of 300,000, in runs of 20 | 51 | 14 | 20 |
| The same, all scattered | 64 | 21 | 20 |
| The first, prepared and executed once | 144 | 25 | |
| Changesets of over 1,000 rows, median; worst | 28; 108 | 16; 64 | |
| 1,000 scattered rows of a million, by upsert; by `UPDATE` | 25; 25 | 7.9; 10 | 3 |
| 200 such rows | 7.0; 8.2 | 3.1; 3.9 | 1 |
| 100 MB by `INSERT`s of 1 MB in one transaction | 3,219 | 1,161 | |

On two busy cores sketches alone gained nothing, and cost nothing: 38 ms for 3,000 upserts before, and 37 after. These took that
to 31, which is rough. They were measured only together, so the shares are from profiles.

| Change | Share of an upsert that it aimed at |
|---|--:|
| Edits with the same first eight bytes are radix-sorted by the next eight. All entries of one changeset had fallen to a comparison sort | 7% |
| An integer or a short text that plainly fits skips the rules | 5% |
| A batch is given room for the rows that the statement lists | 2% |

A prepared write had put its parameters into two maps by name, and was parsed and bound whole in order to be prepared. Many
drivers prepare for each execution. Now parameters stay in a list, and only the sample is prepared.

Two later runs had eleven helpers, and other changes too. They were no better, so it was seven again, which was not measured again. The ported code has eleven:
16 to 17 ms for the runs of 20, 18 for scattered points, 36 and 55 prepared, 9 to 14 for 1,000 upserts, and 1,774 and 2,107 for the 100 MB.

## The distance left

**The targets for 200 and 1,000 scattered rows are missed threefold.** These are the statement's own goroutine's ms, by marks in the code:

| | Read and scan | Plan | Sort and note the keys | Sketch | Wait | Take the rows | Sort the edits |
|---|--:|--:|--:|--:|--:|--:|--:|
| Upsert of 500 points | 0.14 | 0.02 | | 1.7 | 0.00 | 1.0 | 0.34 |
| Upsert of 3,000 points | 1.2 | 0.12 | | 4.8 | 0.02 | 8.3 | 1.2 |
| Upsert of 1,000 scattered rows | 0.49 | 0.14 | | 4.7 | 0.01 | 3.5 | 0.35 |
| `UPDATE` of 1,000 | 0.35 | 0.57 | 0.82 | 4.5 | 0.05 | 2.1 | 0.36 |

- Without its share of the sketching, a row would take 3 to 4.5 µs. That is this design's floor, and most of it is taking the rows.
- I had expected the statement to wait for its helpers. Instead it makes a quarter to two fifths of the sketches itself, so they begin late.
  Starting them takes 0.05 ms, so I suspect the kernel's placing of the woken threads.
- That `UPDATE` is planned each time, since its expressions have other constants each time.

## Other shapes

These are µs a row, and rough. In the first two lines "before" had one busy core and "after" two, which alone gains about a sixth.

| | Before | After |
|---|--:|--:|
| Rows with `CAST('...' AS JSON)`, as some mappers write them. They had no recipe | 25 | 3.8 |
| Rows for an empty table, for each of which a sketch had built an empty tree | 6.7 | 3.0 |
| Rows with `JSON_OBJECT(...)`, which are still planned | 30 | 30 |
| `SET geom = CASE id WHEN ...`, of which two thirds is the parser and the planner | 21 | 24 |

## Imports

On the idle machine, until a replica behind a relay shows the last row. PostgreSQL's times are from another run.

| | Measured | Scaled to 300 MB | PostgreSQL 18 |
|---|--:|--:|--:|
| 100 MB by `INSERT`s of 1 MB, in one transaction | 3.9 s, now 1.7 to 2.9 | 5 to 9 | 18.8 |
| The same, each committing by itself | 7.6 s, now 5.0 | 15 | 18.8 |
| 200 MB by `LOAD DATA`, unchanged | 1.8 s | 2.7 | 4.1 |

**Only the first is within half of PostgreSQL's time.** The commits are two thirds of the others. A load ships nothing until it ends.
A commit of 1 MB was packed three times: twice to find that it is too long for a record, and then as a shipment. Now it is twice.
I tried to save the first by packing a sample of the chunks that replace none. Appended leaves are given old neighbours as sources,
so the estimates were from 0.4 to 1.0 of the truth, and I dropped it.

That trial showed another fault. An upsert that leaves one row as it was locks it, and then its commit forgot how few its edits were.
So 3,000 moved points left the branch's queue for the slower way of big commits.
