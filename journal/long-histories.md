# The log and blame of a long history

## The problem

At db34dfc and a million commits, `dolt_log` of one hash took 8 s, and so did its newest ten by date. The blame of a row that had never changed took 33 s.

## One hash

A commit's closure says in one search whether another is its ancestor. The other history tables used that already, and `dolt_log` is now told its conditions too.

## The newest by date

Dates need not follow history: a user can give any, and clocks differ. So the first ten of the log will not do.

| Option | Verdict |
|---|---|
| Remember each commit's latest ancestor in memory | The first query after a start reads all. Not built |
| Store the latest date of all ancestors in each commit | One commit of Dolt or of an earlier release would leave it unknown for ever after. Not built |
| **Store the latest date since the [landmark](landmarks.md)** | 8 more bytes in a routine commit |

The walk keeps the ten latest dates that it has met, and leaps to the landmark from any commit whose bound is below them. The engine still sorts what it gets.

The engine sorts by the session's clock, which may be set back. 81774e5b went by UTC, and so could miss the commits of 02:50 in summer time
behind those of 02:10 in winter time. If the tenth date lies in a repeated hour, a bound must now be below it by that hour's length too.
The first test of this passed without the cure: `--date` sets only the author's time, so its commits were all of the same moment.

The bound is stored before the landmark, under the tag `RCL2`. Commits that end in `RCL1` or `RCM1` are read as before, and are still written
where there is no bound. An earlier release takes `RCL2` for a commit of Dolt's, so its merges read more and trust less. A push is refused if a bound is false.

## Blame

A row may change and change back, so equal rows in two commits prove nothing about those between, and a bisection would be wrong. Filters of changed keys in
commits fill up over long spans. An index from rows to commits would answer at once, but every node would have to write it for every row. None was built.

So every commit is still visited, more cheaply. A *sieve* takes their addresses from the head's closure, and reads batches of them on idle cores. For each it hashes
the entries within the query's range of keys, past the caches of tables. Only a commit that differs in that from a parent gets a diff. The two changes were not timed apart.
Versions with different schemas never count as equal, since only [the lineage](which-column-is-which.md) can pair their columns.

## What it gave

Milliseconds at e9cc2ec0 and with this change alone, in three alternating runs on two cores of a busy machine. Each figure is the median of three
queries on one primary, after 10,000 commits that each update one of 64,000 rows.

| | Before | After |
|---|--:|--:|
| One old hash | 85, 89, 90 | 2.8, 2.1, 1.9 |
| The newest ten by date | 83, 85, 84 | 3.1, 2.1, 1.7 |
| Blame of an old row | 356, 267, 268 | 208, 159, 179 |
| `dolt_diff_T` of that row | 205, 237, 262 | 188, 169, 164 |
| `dolt_diff_T` of a quiet table | 246, 240, 154 | 77, 69, 73 |
| All of `dolt_diff_T`, where the sieve can skip nothing | 500, 484, 524 | **555, 617, 542** |
| One of those commits (the mean) | 3.5, 2.1, 2.1 | 3.0, 2.1, 2.3 |

The rest of this page has the figures of 81774e5b. These are milliseconds at db34dfc and there. They are rough: single runs on two cores of a busy machine. Each commit updates one of 64,000 rows.

| Commits | 1,000 | 10,000 | 100,000 |
|---|--:|--:|--:|
| One old hash | 7.1, 0.7 | 46, 0.8 | 492, 0.7 |
| The newest ten by date | 6.1, 1.0 | 45, 0.9 | 428, 0.9 |
| Blame of an old row | 18, 13 | 139, 110 | 2,027, 1,054 |
| `dolt_diff_T` of that row | 21, 12 | 151, 89 | 1,990, 749 |
| `dolt_diff_T` of a quiet table | 13, 7.0 | 95, 36 | 1,330, 367 |

## At a million commits

Milliseconds in one run on an idle machine with 32 cores, with the files on a tmpfs.

| Commits | 10,000 | 100,000 | 1,000,000 |
|---|--:|--:|--:|
| One old hash | 0.5 | 0.8 | 1.0 |
| The newest ten by date | 0.9 | 0.8 | 1.1 |
| Blame of an old row; again | 31; 30 | 259; 189 | 2,836; 2,532 |

**Blame misses its aim of 1 s.** A profile of 2 s of the second query had 25.2 s of samples, so all twelve cores that a sieve may use were busy. As shares of its 2.5 s:

| | Seconds |
|---|--:|
| System calls that read each commit, root, table and inner node, and their bases | 0.99 |
| Finding those in the index | 0.42 |
| Checksums, decompression and deltas | 0.39 |
| Decoding them, searching and hashing | 0.58 |
| The walk and the runtime | 0.15 |

That is 32 µs of CPU a commit, so even all 32 cores would only just reach 1 s. Two designs were built: a diff for each commit, and the sieve. Two more were weighed:

- Filters of the changed keys of each 1,024 commits, kept in memory. The first blame after a start would pay a diff for each commit to make them.
- A filter of the last 32 commits' keys in each commit. That would meet the aim for small commits. It changes the stored format and every write, and does nothing for old or mirrored history.

## What is left

- Blame is still linear, and misses the aim of 1 s at a million commits. Only the index would meet that on a few cores.
- The newest by date reads every commit of Dolt and of earlier releases, and ours that follow the latter without a landmark between. One date far in the future
  does the same to the commits after it, until the next landmark.
- A mirror takes the bounds of its source unchecked.
