# Collecting by the bytes that died

**Problem.** Twelve imports of 30 MB, each deleted, left every node of `1252a5d` at 464 MB or more, with 100 MB live. An import was old by the time it died,
and only a full pass looked at old runs. That was due by a count of deletes, or after 10 ms for each chunk, and it walked everything.

**Where to look.** The order of the runs already allowed more than the routine pass used: no chunk points into a later run, so a pass may start
at any run. What was missing was a reason to choose one. I weighed these, and built only the last:

| Way to estimate the garbage | Why not |
|---|---|
| Walk down from the deleted target | It also reaches all that the branch shared, which for a branch of `main` is everything |
| Compare it with a long-lived ref | `main` has moved since the fork, and the cost of each delete has no bound |
| Count the bytes that each entry brings | Stages, gaps and resyncs bring bytes without an entry, it is work on the live path, and a rename loses the count |
| Look at each run again after so much has been written | A deleted import on a quiet node stays for ever |
| **Let the pass credit each chunk to the ref that marks it** | chosen: it is on no request's path, and a wrong estimate corrects itself, since the pass that it causes credits the data anew |

A million refs cannot go in the manifest. Keeping only the biggest stakes would miss the churn of small branches, so small ones are sampled in
proportion to their size. Marking in order of names would give the shared data to whichever branch sorts first, so the oldest ref goes first. An amended commit
on `main` would presume all of `main` dead, so a forced move compares its two targets, within a budget.

**Packs.** A pass could rewrite a pack only if its runs named all of it, and the open pack mixed the generations. Now each pass seals it. That is
affordable because merges join small packs, which they had to anyway: 120 commits of 5 MB left 291 packs, and the release could not start with a limit of 100
descriptors. Today's build starts on that directory, and `gc --full` leaves 5 packs in 1.1 s. Packs are copied end to end, since a record's checksum does
not depend on its place. Moving records in the order of the index would have scattered what a scan reads together.

**Measured** on one primary, relay and replica with `gc_interval = "2s"`, once each, in MB. No pass in these runs was full.

| | `1252a5d` | Now |
|---|---|---|
| 100 MB, then the twelve imports | 467, 464, 464 | 104, 101, 131 |
| The same on 600 MB, which took 716, 604, 604 | not run | 746, 634, 634; the replica's last four passes took 24 to 89 ms |
| Churn of imports and small branches, round 20 | 237, 217, 214 | 215, 190, 160 |
| Round 50 | 399, 365, 383 | 204, 191, 156 |
| Round 80 | 577, 497, 552 | 222, 202, 157 |

The 30 MB that stay are one import, under the threshold of its pack or of its runs.

**A full disk.** A ballast file would survive another program's filling the disk, but 240 replicas on one machine would each pay for one. I chose
a reserve that new chunks may not use. On a 64 MB filesystem a replica then mended itself after a delete, and a relay did not, although its store was empty: its
replica had read the new branch through it, and the cache held the very 30 MB that the store needed. A retry now empties the cache first.

**Gaps in the crash model.** No pass removed a chunk that a whole store needed, in 2,000 seeds. But 9 of the first 60 found a relay that called itself whole while
its log lacked chunks, since a fill leaves out what is below the floor. Closing the gap now prunes those entries. Of three bugs that I planted in the code for gaps, two
failed 31 and 71 of 200 seeds. The third, not sparing a gap's targets, failed none: the lease has spared them already.

## Disk use under churn

One primary, relay and replica on one machine, with `gc_interval = "2s"` and 100 MB of lasting data, in MB without the Raft log:

| Load | Primary | Relay | Replica |
|---|---|---|---|
| Twelve imports of 30 MB, each deleted; 5 s later, with `min_history = "2s"` | 104 | 101 | 131 |
| Every 2 s, an import of 5 MB, 100 edits and 11 branches, which are deleted 16 s later; from 40 to 160 s, with `min_history = "10s"` | 202 to 222 | 190 to 219 | 156 to 173 |
| Of that, what the refs and the log reach at the end, at most | 199 | 198 | 162 |

With collection off, 20,000 one-row commits in one line, on a table of 300,000 rows, take 97 MB on a primary (21 MB of it the Raft log), 76 MB on a relay and 65 MB on a replica.
