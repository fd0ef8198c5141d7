# What is left to try

A model-run reading, apart from their authors, of the arguments and expected failures of the known issues, last at `62e3f35c`. The cures that it suggests were
not built. A test asserts the right behaviour unless its line says otherwise.

## The argument fails, or covers only a part

- lone-clock-misleads-undo: holds for a node that has heard no other since its clock went wrong. Ending the doubt at a `forget` is a choice, which cures a refusal.
- archive-waits-for-its-own-follower: a real partial fix, and an attempt that lost history. A route that says what log each relay has is untried.

## No claim that a fix is impossible

- cold-read-outlasts-full-link: two real attempts at a courier's lag failed. Filling a returned relay from its region is untried, and the storm's slow reads were not traced. The test counts copies, so it could pass while reads still time out.
- lossless-retyping-refuses-edits: `--column` does not resolve it, and no other fix was tried.
- mysqldump-refuses-all-databases: no fix was tried.

## The argument holds

- rolled-back-voters-reuse-position: holds, given that a plain restart must serve without its followers. Only a wait at each start would help, and only where a follower is known.
- dolt-drop-add-merges-silently: holds, since the commits have equal hashes.
- raw-shapes-stay-mirrored: holds, since the rows have equal bytes. Its test asks for the refusal of a sound row, and would take any error for a cure.
- crash-while-one-down: holds for a reboot and for a restarted witness, after real partial fixes.
- reboot-waits-for-relays: holds. Its test can pass only if old disks take writes again.
- reboot-witnesses-lag: holds, given that an ordinary power loss must need no operator. Three rules were built.
- skewed-promotions-stop-newer: holds for what a partial fix has left.
- parallel-dump-still-torn: holds for other accounts, and for plain reads under a table lock. Other nodes are a stated limit.
- unmarked-revert-tells-too-little: holds for what the last rule of merges has left, since those commits look like an `UPDATE`.
- q34: holds, and was shown with Dolt's own files.
- forced-branch-keeps-replica-full: holds, and two real attempts lost data.
- q28: holds by arithmetic, with a real attempt. It needs no expected failure.

## Leads without a script

These come from independent, model-run tests of the fixes.

- Each revert of a revert doubles the backslashes in its message, and the 23rd in a row is refused for its 16 MiB. That is no bug: Dolt 2.3.0 gives the same lengths, as far as the twelfth that was compared.
- Equal tables without a key clash if their migration both deleted and edited rows.
- A merge across four of Dolt's reverts of an empty column's drop takes 0.8 s on a long history, where it took under 0.05 s. Each reads the past again.
- `TestLossyStorm` broke "available" once in nine runs, on overloaded cores. Two followers waited 10 s for a new leader's chunks. Eight runs since have passed, four of them on busy cores. It was not traced.
- `dolt clone --single-branch` from a served directory that was still filling in fails if any other branch lacks its commit.
- `seed a/b/c` exits with 1, although the copy is there, if the node had to make the parents and the command may not read them.
- In a table without a key, a lone `DROP` beside the other side's edits is refused as a change of the key or a type, which misleads. 62e3f35c does so too.
- Failed syncs were tried only on ext4 with its journal.
- `seed s3://` needs about 28 kB/s, since the node waits ten minutes for each part of 16 MiB to be passed on. That was only read.
- A `COMMIT` still walks the commits to its own tables if it or they changed over 4,096 rows, beyond about 100,000 other keys, or from before its first lock by a secondary index. See [the summaries](rows-that-were-changed-back.md#summaries).
- Unlike MySQL 9.6, and not traced: `''` for a `TIME` is refused; an emoji for utf8mb3 is an error under `IGNORE` too; `'1.5x'` for an `INT` is error 1366 and not 1265; one upsert counted a changed row fewer, with equal rows.
- The global lock of `mysqldump` and `mariadb-dump` has no workers, so it could cover nobody. That would spare an application of the same user, but goes by the program's name.
- The newest commits by date still cost a walk over those of Dolt and of earlier releases, and blame is linear in the commits. See [long histories](long-histories.md).
- A follower cannot rename or bring back a table whose rows already break a check, as a mirror's may. The voter takes them for new rows.
- Abandoned transactions fill the cache of nodes with trees that were built ahead: 2.4 GB after 6,000 with the default cache, and then no more.
- A relay that is still copying seems to ask for another copy for each replica that falls behind: 147 MB for 51 MB of data, in one run with two paused replicas.
- A new follower with a log of under 32 entries now takes a first copy at its first gap. Other short simulated tests may therefore no longer reach the fill by hash, as one did not.
- `TestSiblingsShareShortShipmentsAndLeaveNoDeliveryOpen` counted 5.06 copies against a limit of 4, once, under the race detector on crowded cores. That was not traced.
- The storm with 240 replicas [has not run on cores that suffice](the-brief-at-its-size.md#on-one-machine). Relays have no rule for [when all are slow](when-all-are-slow.md). A big commit still waits for a slow leader's disk, and a change of members syncs while it is applied.
- Merges are still refused across a copy that is swapped in, and where each side dropped another column. See [both sides migrate](both-sides-migrate.md#what-is-left).
- `NULL` for a required geometry is error 1048, and 3673 in MySQL.
- `TestRandomMergesPicksAndRevertsGiveTheModelsRowsOrClash` failed once, and its output was lost. It took a hash with the word "error" for an error, which is mended. 3,600 seeds have passed since.
- The lag that a node reports is wrong by half of the difference on a link that is slower one way, and a relay could falsify it for the nodes below.
- The image and the unit have only been [imitated with mounts](unreleased/6692ce9a/bootstrap.md), and not run under a container engine or systemd.
- The voters could judge a rule of [expiry](unreleased/6692ce9a/expiry.md) at a delete's entry, and carry its times through a promotion. Under a rule for a whole database, a former default branch expires.
- `gc --full` moves a pack's records in the order of their addresses. On data larger than memory, neither that nor a later scan was timed.
- In storms with overlapping faults, eight writes at followers were slow or refused, and two autocommit statements got error 1213. Once, sound nodes' writers waited 5 to 13 s after the leader's disk froze. None was traced.
- The benchmark sends a failed changeset again, and ends with error 1062 if the first try had landed. Three long runs at a `memory_limit` of 512 MiB ended so, or with error 3170 in `CREATE SPATIAL INDEX`.
- A `DROP DATABASE` of far more than 300,000 branches may end a node with a small `memory_limit`. That was only read.
- A parent that is emptied and filled again in another order gives a branch's new child another parent, since that looks like an `UPDATE`.
- `seed` reports the damage in an only primary's log, but the node gives that part up only after another read, such as `verify`.
- Two `ADD COLUMN ... FIRST` in Dolt once gave "malformed row data", and a table with a `POINT` as its primary key could not be read. An emptied voter answers error 1045 while it copies. None was traced.
- `gc --full` writes the Raft log's entries twice, outside its count of room. That was only read.

## Leads for speed

- [Sending a transaction's leaves before `COMMIT`](trees-built-ahead.md#sending-ahead) would gain at most 9 ms for an edit of 1,750 rows, by computation.
- [Four small leads](pages-ahead-of-the-heap.md#what-is-left) on a big edit's way come to about 3 ms.
- Shipments do not race while [a short cut is in doubt](a-short-cut-in-doubt.md#what-is-left).
- A scan could go a leaf at a time: a count by tag costs 0.8 of PostGIS's, against a target of 0.5. `GROUP BY`, `LIKE` on a tag and sums of `DECIMAL` are not handed to the table.
- Only the quick path keeps a prepared statement's plan, since the planner's depends on the values. Lists of over 4,096 keys are planned in full, at about 10 µs a key.
- 81774e5b also made Dolt's requests take turns with other work, and had a simulated globe. Neither was ported.
- The first check of an unsealed table is a third slower for its [notebook](a-notebook-of-checks.md), and Dolt's first push onto a sealed table costs one whole check.
- 40 empty replicas take 1.8 to 2.4 times one copy's time with tiny [volumes](a-copy-in-volumes.md), and the rest is not traced. No copy of over 4 GiB has been run, and [the parallel stages of a copy](unreleased/81774e5b/the-stages-of-a-copy.md) are not ported.
- Listing all columns is quadratic in go-mysql-server's `SchemaForTable`: a third of 1.4 s at 2,000 tables.
- A relay's CPU for a changeset still misses its target of 2 ms. [Scripts](leaves-when-they-are-read.md) took a third off a young map, but once their chains are full, [a third goes into ending those](what-a-changeset-costs.md#the-profile).
- The origin's cache keeps dead versions and loses live ones, for 7% of its CPU. [A profile-guided build, huge pages for all and larger caches](what-a-changeset-costs.md#what-lost) gained nothing.
- [The origin's CPU](what-stalled-the-trunk.md#what-is-left) goes into the 120 nodes that a changeset keeps. A link is still packed after its turn, and edits of over 1 MiB that are in trees hold the turn through a round.
- Rows with generated keys, checks, foreign keys or new unique values could be [foregone](foregone-rows.md#the-design) too.
- [Boxes](boxes.md#what-is-left) could outlast a start and a large commit. A branch's first window costs 0.62 of PostGIS's, and a window of 1,000 up to 0.8.
- [A detour round a starved relay](one-rule-for-slow-nodes.md) takes a second copy. The relay could take its own from the courier meanwhile.
- A returning node [replays its bundles](a-quick-return.md#what-it-costs) on one goroutine, and a sender needs [two seconds](a-read-pulls-its-branch.md#limits) to learn that its link has narrowed tenfold.
- In [a crowd of lookups](a-crowd-of-lookups.md) all pass one lock, which was measured on two cores only. A starved former leader still delays its own clients by seconds.
- A returning node's backlog holds 32 MiB, and later commits wait there with their bundles. By arithmetic it overflows after some 30,000 changes, and the oldest are then loaded by hash. It could drop the newest bundles instead.
- When 40 replicas leave a starved relay, about 5 MB more than usual cross the link, and the worst lag was 1.2 s, against 0.15 s with four. That was not traced.
- One row, written at all of three distant voters, makes [24 to 29 commits a second](five-ways-to-land.md#the-figures), and a write takes up to 1.7 s.
- The check of a big push reads the upload a second time, which is nearly half of its cost.
