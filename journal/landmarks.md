# A merge costs what its branch changed

Figures are rough: single runs on three cores of a busy machine, which the nodes and their clients shared.

## The problem

To [refuse a merge into a column that was added again](bugs/q13-merge-into-column-added-again.md), `db34dfc` read every commit since the
base, for its *traces*. A one-row branch took 0.3 s to merge when it was 30,000 commits old, and 27 s at a million. Merges into a busy
branch fed on themselves, as each lost its race, kept the others waiting, and made their branches older.

A second cost hid behind that one. A merge's list of ancestors was found by a diff of its parents' lists, which yields every commit
that only the busy side has.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Look for traces only when the rows are in doubt | They never look so. A column that was dropped and added again has the same tag, and often the same values |
| Remember in memory which commits have none | The first merge after each restart reads all again, on each voter |
| An index of them on disk | One more kind of file to collect, seed, verify and back up, and every voter would have to open the tables of each commit that it applies |
| A field in the commit | Dolt refuses a message with a field that it does not know |
| A line in the message, or the signature | Users see both |
| A chunk beside the commit | Nothing would reach it, so clones and collections would lose it |
| **Bytes after the commit's last field** | |

No offset leads to those 32 bytes. Dolt 2.3.0 cloned such commits, passed `fsck` before and after `gc --full`, merged them and pushed the
result back, all with the same hashes. What is given up is that Dolt would make the very same commit from the same tables, texts and times.

## The design

The writer of a commit works out its traces, with the code that a merge uses. If it has none, the commit is *routine*, and names a
**landmark**: one ancestor that is or reaches all those that are not routine. A commit that names none is a landmark itself. That one rule
covers a commit with traces, a merge of two lines that each have their own, and all that Dolt and earlier releases wrote. So old histories need
no migration, and are read one commit at a time, as before. A name that is not among the commit's ancestors is not heeded.

One kind of trace is too common for this: each generated key leaves one, which says under which name of the table it was drawn. A list of
those in each commit would grow with the number of tables. I nearly argued that they matter only after a rename, but a merge made by hand in
Dolt can hide a rename. So they count as routine, and the rare merge that must know walks all commits as before: one in which both sides added the
same `AUTO_INCREMENT` key, or left such a table alike.

The list of ancestors now starts from the higher parent's, and takes the other's own commits by a walk, or by a diff if they are over 256.

## What it gave

| ms, at 30,000 commits | Before | `38e16b96` |
|---|--:|--:|
| A one-row branch into `main` | 383 | 5.7 |
| `main` into such a branch | 404 | 3.8 |

At 960,000 commits, of which 19 in 20 were empty, such a merge took 1.7 to 2.2 ms, and the first after a restart 3.2.

The two changes were not timed apart. A test counts their reads instead: under 50 chunks, with empty caches, across 20,000 commits.
Finding a commit's traces took 1% of the leader's CPU under one-row updates, and packs grew by the same 1.9 kB for each.

600 reverts took 0.1 s in three runs, 0.5 in one, and 0.7 beside other tests. Each revert is a landmark, so they still rest on [walks that are used again](bugs/many-reverts-stall-writers.md).

## What is left

- A landmark costs a merge about 12 µs. A table that is emptied and filled all day, as a queue is, makes one each time.
- A push that names an ancestor beyond a landmark is [refused](bugs/pushed-landmark-hides-drop.md). A mirror takes its source's word.
