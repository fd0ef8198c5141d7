# Counting memory by bytes

**Problem.** Eight scripts killed a node that had twice its `memory_limit`, or left it refusing all work. Each found memory that was bounded in rows or entries, bounded for one request
but not in sum, or weighed without what it kept alive. Go cannot tell whose memory is whose, so the guard that stops statements helps only where a statement is running and can be stopped.

| Memory | Rule | Where |
|---|---|---|
| A statement needs it | The guard stops the statement | `sql/limits`, now [for lookups too](one-oversight-for-all-statements.md) |
| A client holds it at its own pace, and needs it | Wait for room in a pool, before taking any | `memory.Pool`, now [before a large event is copied](bugs/feed-of-drop-kills-node.md) |
| It only makes a request quicker | Borrow it, or take the slower way | `memory.Client.Borrow` |
| A transaction keeps it | Checked before [and after](bugs/first-writes-kill-primary.md) each statement | `sql/engine/variables.go` |
| A cache or background work has it | A bound in bytes, with weights that are tested against the heap | `sql/server/caches_test.go` |

## Loans

The rows that a lookup holds for sorting, a long list's values and the pages of a search by place all have a slower way that needs less or can be stopped: the planner, or the index.
From 128 KiB on they are borrowed, out of an eighth of the limit. A refusal never waits, and cuts nobody.

| Not built | Why |
|---|---|
| Decline every lookup past 128 KiB | A sort of 500 rows of 300 bytes would always go to the planner, on an idle node too |
| A `Pool` | A refusal there disconnects slow clients. That is right for memory that another needs, and not for memory that it would only like |
| A loan for each search, repaid at its last row | The planner abandons iterators without closing them. A loan belongs to the client, is the largest that its statement has asked for, and ends with that |

So a statement that has several things at once counts only the largest. A lookup has at most two, and the guard sees the rest.

## Parts that values share

A cached table keeps its layout alive, which takes about 300 kB for 400 columns. Weighing each table with its layout would be true for a dump of many tables, but false for the main job, where
40,000 branches have one layout: the cache would hold a fraction of the tables that fit. So the cache counts the users of each layout, and weighs it once. That is paid as a table enters or leaves, and not on a hit.

## The main job

Three primaries, a relay, a replica and the generator shared four cores, with a `memory_limit` of 512 MiB and a `cache_size` of 64 MiB. A map of 1.5 million points got 7,600 changesets in 190 s, beside 600 queries a second.
Cells are the live heap in MB, after two collections and under load, about each 26 s. No answer was wrong, and no statement failed.

| Node | | | | | | | |
|---|--:|--:|--:|--:|--:|--:|--:|
| The leader, which takes the writes | 100 | 124 | 142 | 172 | 159 | 153 | 148 |
| Another primary | 46 | 52 | 63 | 69 | 73 | 78 | 80 |
| The relay | 33 | 35 | 37 | 35 | 33 | 34 | 34 |
| The replica | 85 | 97 | 92 | 109 | 98 | 95 | 96 |

An idle process has about 30 MB. A primary adds its Raft log, which is kept to 32 MiB, and one that writes has up to 56 MiB of keys and summaries. In a run of over five minutes, the other primaries stayed at about 80 MB.

Three runs with 3 million points did not end. In one, `CREATE SPATIAL INDEX` got error 3170 at this limit. In another, other work took the cores, the leader passed two thirds of its limit, and one of 112 stopped statements
[was a commit that landed](bugs/guard-leaves-commit-in-doubt.md). The benchmark sent it again, and ended at the duplicate key. The third ended at such a key too, and its first error was not recorded. No run was longer than six minutes.

## Wrong guesses

- A replica's 240 MB looked like a leak beside a limit of 512 MiB. A dump of its heap showed them in the cache, for which the benchmark had set 204 MiB.
- I expected the edits alone to explain what a transaction left behind. With them gone, 25 kB of each were still there: its keys, in a cache that is bounded, but that held three times what it weighed.
- I took the cache of tables for the only keeper of wide layouts. Reading the plans of lookups showed a second, which was bounded only by a count.
