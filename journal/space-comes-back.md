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

## Corner cases

### Stakes, and when a full pass is due

A routine pass skips old runs, so the store estimates how much of them has died. As a pass marks a run, it credits each
chunk to the oldest ref that reaches it. The manifest keeps these credits, called **stakes**: the big ones, and a sample
of the small ones. Once a delete has left the log (on a replica, at once), the stakes of that ref are presumed dead.
After a forced move, so is whatever the old target has and the new one lacks.

The estimate decides only when to look, never what to remove. It is too high when, for example, a branch was merged and
then deleted. If a pass frees under a quarter of it, the stakes go to the refs that hold the data now, and the next pass
of that size waits twenty times as long as this one took. Data that no pass has marked has no stakes, such as a voter's
first copy or what the first release stored. `relaychain gc --full` gives it some.

A full pass finds what the stakes miss. It is due when an eighth of the pack bytes, and over 4 MB, could be given back,
or there are over 32 small packs for each run. After a delete or forced move has left the log (on a replica, at once) it
is also due if any of these holds:

- the store has at most 16,384 chunks;
- a write has found the disk full within five minutes;
- there is one such change for every 20 chunks;
- 10 ms for each chunk have gone by since the last full pass or the start.

### A full disk

A pass must write before it can remove anything, so the store keeps a reserve of free space: 20 MB, twice the index and
up to 512 MB for packs, but no more than an eighth of the disk, unless the index needs that. A stage on disk that would eat into it fails with "no
space left on device". A follower then goes on applying entries without their chunks, so a delete still reaches it.
A relay logs them without their bundles. [A voter](../docs/internals/primary-group.md#a-full-disk) stops well before the reserve.

Entries leave the last of the reserve free: the size of the index, and up to 4 MB. A replica that gets there drops its
log, and fetches it again once it has room. A relay takes no more entries until the floor lets it prune some.

Temporary files, which are those of large writes, cursors, searches by place, pushes and a mirror's downloads, leave a quarter of the disk
free, or 1 GB if that is less. A statement that needs more fails with error 1297, a push fails, and a mirror saves no
more of its download. Boxes give all their room back.

Shipments that a node only passes on, or has yet to unpack, take at most half of the free space beyond the reserve. One
that needs more ends there, and the nodes below load the rest by hash.

A write that finds the disk full starts a pass without waiting for `gc_interval`. That drops packs in which nothing
lives, and rewrites as many others as fit, the emptiest first. A follower then prunes its log even across a gap. Of
the refs that it lacks it keeps only the latest commit that it has of each, to which a promotion can go back. It never
gives that up before it has the new one. After a force, the new one may take half of the reserve, if the old one will give that room back. No other data may. If
something else takes the last block of the disk, free a few megabytes by hand.
