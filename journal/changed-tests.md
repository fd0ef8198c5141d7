# Tests that were changed after they failed

A test that is changed until it passes may have stopped testing. So each such change was judged again by a model that had not made it,
where possible by undoing it and seeing who was at fault.

## Made stricter again

| Test | What had been given up | Now |
|---|---|---|
| The Raft simulation | It stopped compacting once the faults ended, since a tail of no entries sent a voter snapshots for being one entry behind. Nothing then showed that a voter catches up under compaction | It goes on compacting, to a tail of about ten entries; seeds 1 to 1,500 pass. A new test restarts or wipes a voter under steady writes, and demands that its snapshots end |
| Queries beside Dolt | Every query with `IN` was left out, since Dolt's `IN` disagrees with its own `=` | Dolt is asked the same with `=` or `EXISTS`. 100 seeds agree, in both encodings |
| Merges beside Dolt | Every table with a case-insensitive column was left out, though Dolt's fault needs such a key | Only those with such a primary key. Of 200 seeds, 85 merge alike and 20 are refused by both |
| The scanner's fuzzer | It compared after replacing bytes that are not UTF-8 | Byte for byte, as the scanner gives up on such a name |
| A restored primary | It wanted the nearest relay as the witness, but any follower's report may arrive first. It then wanted no name at all | One of the three followers must be named, in the status and in the log |
| The cache's bytes | It failed 5 runs in 60. It wanted the cache full at the instant when its writers ended, but a light value may replace a heavy one in a full set | The fullest of 200 later states must be within 250 bytes of the limit, not 1,000, and none above it. 360 runs pass |

The product can starve a voter in the way that the simulation did, but only at its own scale: the leader keeps 32 MiB of log whatever
its followers are doing. Each further snapshot fetches only the refs and the missing chunks, so it ends unless the link is too slow
for the writes. That is from reading the code, and was not measured over sockets.

## Left as they are

- **A bare `dolt pull` in a shallow clone** fails with "Ghost commit encountered unexpectedly". It fails in the same way against a file
  remote that Dolt wrote itself, with a second branch below the clone's depth.
- **Merges without a primary key.** Let back in, they added one comparable merge in 200 seeds. Dolt refused the others that we
  merged, mostly for violations, even in a table whose only constraints could not have been broken.
- **Branches that differ only in case** can no longer both be made in SQL, so the script gets the second as a mirror would. It
  checks all that it did.
- **Dropping implied reads before Porcupine** is sound: a read that spans another with the same answer can take effect beside it.
- **The diamond's bytes** have the same bound, over traffic in which a relay and a replica need the same chunks.
- **The follower past its hold** is cut, not blackholed, because a blackhole delivers its entries on healing and no resync is due. It
  first waits until its branches are on disk, so that the node really has something to revive.
- **Damaged nodes** may take until `-patience` to mend what the last check is the first to read, and may be started again for it. A node
  with a sound disk must still pass at once, with no repair. Counting only flips that hit a file, syncing a restored copy and closing
  idle sessions moved no bound.

No limit, timeout or seed in `test/faults` was loosened. The nemesis's faults became shorter on average when two more lengths were
added, in the same change that added a lane, shortened the rests and aimed at the leader.

## The changes since `6606ed8`

Every assertion that was removed or changed, and every new skip, was judged in the same way. One check had been lost.

| Change | Verdict |
|---|---|
| The tree's model test no longer compares `Cursor.Ordinal` | **Lost by accident.** The line went when the method did, and the method came back without it. It is back, and passes |
| The engine's suite skips its cases on `SUM` and `AVG` as `DOUBLE`, a union's inner `LIMIT`, `COALESCE(1, 0.0)` and an empty `JSON_ARRAYAGG` | Sound. The statements were run on MySQL 9.6 and on a node: every value agreed, and so contradicts the suite where it was skipped for its value. One type differs: a column made from `SUM` or `AVG` of an `INT` is `DECIMAL(42, n)` here, and has 32 or 14 digits in MySQL. Of the skipped query with five window functions, only its `AVG` was compared |
| The suite's harness turns decimals into floats in any query with `SUM` or `AVG` | Weaker in the suite, which no longer sees those types. The recorded answers of MySQL check the digits |
| Beside Dolt, a comparison with more digits than its `DECIMAL` column is asked with a `CAST` | Sound for queries: we still get the plain text. Writes get the `CAST` on both sides, and Dolt's search of our index is left out for those conditions. A new test has the plain `UPDATE` and `DELETE`, with and without an index |
| Beside Dolt, one `CHECK` next to a virtual column is cut from our `SHOW CREATE TABLE` | Sound. The pattern is that one constraint, and a new test demands that it is shown and enforced |
| A second process under one name is first told that the name is taken, and only then that it is a duplicate | As strict. It is refused at each step, and must still be reported |
| A restored group is stopped only by a report with a seal | Follows the new rule. New tests cover a log without seals, and forged reports |
| The nemesis's imports and scans became releases | Stricter: they add merges, tags, amends and Dolt's client, and a test shows that one wrong row is noticed |
| A wipe ends a node's excuse of a damaged disk; only error 1049 counts as "pruned" | Stricter |
| `dolt_branch` of a name that exists, in a transaction that has written, must now fail with 1180 and not 1007 | Follows the new rule, and is stricter. The message must name both the commit and the cause, and the row must still be there. A transaction that has only read must still get 1007, and a failing `BEGIN` was added |

## The changes to SQL's tests since `1252a5d`

Every expectation that was removed or altered under `internal/sql/server`, `internal/dolt` and `internal/model/reflog` up to `9388131` was read.
The verdicts are model-labelled. One group of checks had been lost.

| Change | Verdict |
|---|---|
| The suite's "empty join tests" were dropped for one query that MySQL answers otherwise | **Lost three sound queries.** The group is back, and that one query is restated with `<=>` |
| New skips of the suite about dates, JSON, numbers and empty shapes | Mostly sound. Of the skipped queries without a table, 31 were run on MySQL 9.6 and on a node, and 26 agreed. The rest differ: `JSON_TYPE` of a date, a datetime and a year; `EXTRACT(WEEK FROM 0)`; and `WHERE 0 = IF('', 1, CHAR(''))`, **which was a wrong answer**: it is mended, and no longer skipped. Skipped queries that need a table were not run |
| Skips of plans and of the wording of errors | Weaker only about the engine's own plans and words |
| `refname`'s test of twins is gone | As strict: the rule moved to `ledger`, with a property test of its own |
| Two clients that race to delete the last two branches | Follows the new rule: the default cannot be deleted at all. New cases race a delete against a change of the default |
| Beside Dolt, a `CHAR` gets no value with a trailing space | Sound: MySQL drops the space, and Dolt keeps it |
| The test of pieces passes over a condition whose plain form overflows | Slightly weaker for those conditions. It still compares 120, and an error on the fast side alone still fails |
| A full `AUTO_INCREMENT` column has its own error, and `TRUNCATE` keeps the counter | Follows the new rule, which is not MySQL's |
| A decimal in JSON is a `DECIMAL`; DDL ends a transaction | Follows MySQL. The second now also checks that `START TRANSACTION` commits |
| Error 1180 is provoked on a new connection each time | As strict: the driver now closes the connection |

The changes that came with this reading have not been judged by anyone else:

| Change | Reason |
|---|---|
| The suite runs under the engine's own `sql_mode` | Its answers store zero dates. Package `compat` tests the new default against MySQL |
| Five more skips: two `ALTER`s and two `JSON_TABLE`s that fail with another error, and one that expects `3` for `"3"` | Package `compat` tests such cases against MySQL |
| `max_error_count` replaces `max_join_size` as a setting that must be refused | The client's `--safe-updates` sets the latter |

## Shipments, reads through and borrowing (`6e96d63`, `8cf0561`)

These were judged by reading each change against the test before it.

| Change | Verdict |
|---|---|
| `awaitCollected` also asks a voter or a relay for the chunk | Stricter. On a replica it is as before, and SQL's refusal there does not show that the chunk is gone. The simulator looks in replicas' stores |
| A slow first copy is told by `Whole`, and no query may read through afterwards | As strict: the copy must end while every hop collects, and alone give all the rows. Neither version shows that the hold was kept. A simulated case now does, and found that it was not kept for a shipment |
| The tests of `transfer` copy as a voter, not as a replica | **Weaker.** A follower's copy is now `Fill`, and nothing showed that it resumes. A new test does, with the same bound on bytes |
| A cargo's round trip has leaves up to 5,000 bytes, not 9,000, and accepts any order | **Weaker.** A new test sends the old sizes as a stream, and demands the new order, parents first |
| The two limits of a cargo | As strict or stricter: each is now passed by less |
| A big commit goes ahead; a failed staging is copied from the next upstream | Stricter: they now bound the bytes, and count the chunks |
| A staging that is listed again is awaited, not demanded in the first report | A little weaker in time, as shipments now unpack side by side. It still fails if one is never reported again, and now compares the IDs |
| A route's staging is compared by its refs, not its roots | Follows the new notice, which has no roots |
| The older fault tests set `discover = false` | Sound: with it, a follower would go round the proxies and meet no fault. But the default is then not what they test, so half of the simulator's seeds have it on. They found a relay that borrowed for ever |

The new simulator changed three tests of its own, which another reader should judge. A seed must give the same faults, and no longer the same
run. CI has 32 seeds, not 100, and 100 replicas, not 1,000. [The reasons](the-simulator-runs-the-real-follower.md) are time and goroutines.

## Space, the new simulator and the first snapshot (`c39070a`, `ca344ec`, `04fe2c9`, `a429c02`, `3a6d8b9`)

These were judged by reading each change, and by running what it had taken out.

| Change | Verdict |
|---|---|
| `LongQueriesOutlastTheirBranch` waits until the nodes are whole | Sound: it tests what it did before, a reader whose log is pruned under it. But no test of real processes had the other reader, which holds the floor. `LongTransactionsThatReadThroughOutlastTheirBranch` now does |
| A pack is rewritten at a quarter of garbage, not a half | As strict. It follows the new rule, and still has a case on each side of it |
| The second edit of a chunk may be a delta | As strict. It now bounds the size, and a delta on a delta still fails the test, since the store reads that as damage |
| `requireShows` skips refs that the store says it lacks | **Weaker.** Every test took the store's word, so one that wrongly claimed a gap would pass. Only the crash model's seeds with gaps do now |
| The simulator has 32 seeds in CI, not 100 | **Weaker.** The other 68 passed, in under 3 minutes of CPU, which CI can afford. It has 100 again |
| The simulator has 100 replicas in CI, not 1,000 | **Weaker, and left so.** Each is now a real follower. 1,000 are run only with `-long`, which this reading did not repeat |
| The planted "apply a duplicate" must be caught by a scripted case, not by random seeds | Sound. The case repeats every entry, and caught the bug when run. That the random seeds catch it is no longer shown |
| An empty node does not wait for its preferred upstream | Follows the new rule, with as many cases. The wait kept relays that start together from giving all followers to the first, and no test shows how that goes now |

`ASlowFirstCopyOutlastsCollection` failed once, on a read through after the copy had ended. It counted the reads of the whole node, and the churn's
readers make some on any replica: one that had been whole from the start made 4 in 18 s. The churn makes branches at old commits, which a replica
has pruned. The test now idles the churn while it counts, and demands zero as before. That change is judged [below](#foreign-keys-operators-large-writes-and-siblings).

## A second reading of the changes in `9388131`

The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The suite runs under the engine's own `sql_mode` | Weaker, and it **hid a wrong answer**. Under our default, the suite's failures were writes of zero dates, parts of a zero date, and the text of the mode. The 22 queries on such parts were run on MySQL 9.6, and 18 differed: `DAY(0)` and its kin were NULL, where MySQL has 0. That is mended and tested. The suite still would not notice a fault of the default mode alone |
| Five more skips | Sound. Both `ALTER`s and both `JSON_TABLE`s fail on MySQL and here, and the table keeps its columns. MySQL gives our rows for the fifth. That pattern matches two queries of the suite, not one |
| `max_error_count` replaces `max_join_size` as a setting that must be refused | The test is as strict, but the change **hid a fault**: a guard was accepted and did nothing. `max_join_size` now has its effect, and a test |

Two further skips have not been judged by anyone else: the suite's `RAND(100)` and `RAND(i)` expect Go's numbers. Package `compat` checks MySQL's.

## Foreign keys, operators, large writes and siblings

These were judged by reading each change against the test before it. The verdicts are model-labelled. Two inputs had been lost.

| Change | Verdict |
|---|---|
| `ASlowFirstCopyOutlastsCollection` idles the churn while it counts (`652de12`) | As strict. The churn runs until the copy has ended, and the test's scan must still fetch no chunk. Only the scan is now without churn |
| Tables with foreign keys are written, where Dolt's recorded stores expected a refusal (`70a051b`) | Follows the new rule, and is stricter: an orphan is refused by the constraint's name, a cascade must take its row, and the parent cannot be dropped |
| `MATCH` on such a store expects a row, not any error (`f605e54`) | Stricter |
| `statements.txt` expects a refusal only for `SET DEFAULT` (`216c15e`, `2a9fee6`) | Follows the new rule. The second commit only spells the wildcard as the script does |
| `TestSelect` passes stored fields, not Go values (`c614b74`) | As strict: the same five searches and answers. Encoding a value moved to the caller, whose answers are compared with the engine's |
| The scanner's fuzzer has a join in place of its `UPDATE` seed (`c614b74`) | **Lost a seed**, a statement that the scanner must now leave alone or get right. It has both again |
| The suite skips `LIKE 'ap%'` on a padded collation (`be6cdf7`) | Sound: that case compares only the plan. But the range now has an end, so a new test demands the rows at both ends of it, in four collations. It passes |
| The load's shortcut is compared on five kinds of table, not three (`b1702e8`) | **Weaker in part.** All three had a column generated from a text, and now only one table had a generated column, a number. The three are back, and pass |
| The fuzzers of `transfer` have seeds for sharing (`7d2fae1`) | As strict. The one frame that left the seeds no longer exists. `FuzzParts` stops adding parts once the shipment has ended, and asserts the same |
| The window's model gives each acknowledgement the receiver's time (`e8c41e2`) | Stricter: the same bounds, with clocks an hour apart, and one more case |
| `update_test.go` is gone (`6e43d26`) | Sound. It compared the direct `UPDATE` with the engine's, and only the engine's is left. Direct reads after updates, in and out of transactions, are still compared |

## The two skips of `RAND`

The verdict is model-labelled. Both are sound: MySQL 9.6 gives 0.1735 for `RAND(100)`, and 0.4054, 0.6556 and 0.9058 for the seeds 1 to 3. So do we,
to the last digit, and the suite expects other numbers. But the first pattern also skips `SELECT RAND(100) = RAND(100)`, which was right, so it was
**a little weaker**. `TestSeededRandom` now has that query.

## A read under way, the suite's errors and `SHOW INDEX`

The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| After a failed read through, each other goroutine of a scan may make one more (`fd81a90`) | **The old test was wrong, and the new one was weaker.** Holding the failing read for 20 ms gave the same failure, read 10 after read 9 of `COUNT(*), MAX(id)`. It came from the scan's second goroutine, which had begun before the failure was known. But the allowance also let the goroutine that failed wait three more times on several cores. It may now make no further read |
| Eleven skips of the suite's tests of errors (`f605e54`) | Nothing was lost, since those tests had not run before. But a skip would also hide an answer in place of the error. All eleven kinds are refused, and `TestValuesThatHaveNoAnswerAreRefused` now demands it. They were not run on MySQL |
| `MATCH` on a recorded store expects one row (`f605e54`) | Stricter, as was found before: the table has a second row, which must not match |
| The suite's harness turns `SHOW INDEX`'s `A` into NULL (`f823f9b`) | **A little weaker.** It accepted both, so only one index in one test had to show `A`. Every index that the suite shows must now have it |

The bound on several cores still depends on timing. If the goroutine that failed is paused before it records the failure, another may finish one
read and begin the next. That has not been seen.

## The suite's scripts were not running

The suite's `Scripts` passed in 0.09 s. The harness skips what follows a refused definition until it gets a new engine, but the suite asks about
a script's name before it makes one. So the sixth script, which creates a procedure, skipped every later one. Each now has its own harness.

Of the 276 that were then tried, 230 passed, 20 need something that is refused, and 26 failed. The failures were read, and not run on MySQL. The
verdicts are model-labelled, and the next section judges them again.

| Failures | Verdict |
|---|---|
| A `CASE` that yields `@@session.time_zone` ends in an internal error | **A fault of ours**, now mended: the variable's type lacked the methods of a text |
| `NAME_CONST` of a `DATE` literal, `SKIP LOCKED`, `NOWAIT`, a zone's name in a datetime, `LAST_INSERT_UUID` and settings without effect | Refused with an error. Skipped |
| The words of warnings about conversions | Their answers, numbers and counts are still compared |
| Three other errors, the types of `%`, `GREATEST` and `UNIX_TIMESTAMP`, and the zone `SYSTEM` | Other words or types for the same outcome. Skipped |
| `LOCATE` under a binary collation, `CONVERT` to a bare `DECIMAL`, `RAND(10)` and a fraction in `UTC_TIMESTAMP()` | The suite expects the engine's behaviour, which we had changed to follow MySQL. Skipped |

Now 250 scripts pass, with those statements left out.

## The scripts' skips on MySQL, the dashboard's test and the hit rate

The verdicts are model-labelled. Every script with a new skip or a looser warning (`f1ff33c`) was run on MySQL 9.6 and on a node. Values and
warnings were compared, but not column types. The last three rows were judged by reading.

| Change | Verdict |
|---|---|
| `LOCATE` and `POSITION` | **Hid a difference.** We agree with MySQL under the same collation, but our default is binary and MySQL's ignores case. The manual did not say so, and now lists it as a wrong answer |
| The zone `SYSTEM` | **Hid a small difference**, now listed: `@@time_zone` starts as `+00:00` |
| The words of warnings | Sound: 62 of 63 statements have MySQL's answers, numbers and counts. `'123abc' IN ('string', 1, 2, 123)` warns three times, as the suite expects, and once in MySQL. It is now listed |
| `UNIX_TIMESTAMP` | Sound, but for a `TIME` column's fraction, which was already listed. That MySQL had no named zones, so one script was run again with offsets, and agreed |
| `%`, `GREATEST`, `CONVERT`, `RAND(10)`, `UTC_TIMESTAMP()` | Sound. The values are MySQL's |
| The refusals and other errors | Sound: each is an error here. The `ALTER` gives 1265, where MySQL has 1264. `DUMPFILE` was compared only with MySQL's file access off |
| A `CASE` that yields `@@time_zone` | An error, so not silent, but **a fault that remains**. `SELECT @@time_zone UNION SELECT 'a'` has it too |
| `TestTheDashboardInABrowser` is rewritten (`e558212` to `902c308`) | Stricter. Every check remains, and the lacking node must now be named. The count is of 250 nodes, not 247, as the page now counts. 200 folded updates became 202 because three are shown, not five |
| The fixture's `create` calls `update` | As strict: the same proposal, and the same signal |
| The cache's figure is `query_hit_percent` (`da269e2`) | As strict. `b1c7f95` had replaced the figure, and both versions demand only that it is there |

## Epochs are no longer counted

`TestRestoreTheWholeClusterFromABackup`, `TestPromoteGoesOnFromOneSurvivor`, `TestPromotingAReplicaRaisesTheFloorToItsHead` and
`TestANewEpochOutnumbersOldStartsAndAdoptsRunningFollowers` expected or used epoch 1. Counting was the fault that gave two promotions one
identity. They now demand the number that the promotion reported, and that the new epoch follows the old one.

## A replica serves chunks to any node

`TestAReplicaServesOnlySiblingsThatAreNotForgotten` demanded that a replica refuse the bulk service. A replica may be the only survivor with a
commit, so a node that is being promoted now fetches from it. The test demands that this works, and is refused to a forgotten node. A replica
must still refuse to feed the log or a snapshot.

## Copies

| Test | Why it failed | Now |
|---|---|---|
| `TestASlowFirstCopyKeepsItsHold` | It deleted the branch that a replica was copying, and wanted the copy to go on. A replica now gives such a branch up | A relay, which keeps history, copies the deleted branch, and a replica copies one that stays. The relay's case found a fault that `5677a85` has too: progress counted only at the end of a batch, so a slow copy lost its hold |
| `TestASnapshotOutlastsCollectionAtItsSource` | It wanted a pass to remove the chunks of a snapshot under way, which an open view could still read. A lease now keeps them | The pass runs at the same moment, the snapshot must be whole, and the chunks must go afterwards |
| The simulator's check that no shipment is left | It did not fail, but looked in a directory that spools no longer use | Every store must count no spooled bytes |

A second reader judged each by planting the bug that it should catch. The verdicts are model-labelled.

| Test | Planted bug | Verdict |
|---|---|---|
| `TestASlowFirstCopyKeepsItsHold` | Copied bytes do not count as progress | As strict. All four cases fail, the replica's too. A replica whose branch is deleted during its copy now has `TestAReplicaGivesUpImportsThatWereDeleted` |
| `TestASnapshotOutlastsCollectionAtItsSource` | The snapshot's lease keeps nothing | As strict. It fails 20 times in 20 with a missing chunk, so the pass does run, and only the lease keeps the chunks |
| No shipment is left | Closing a spool never releases its files | **Weaker, and made strict again.** The old check looked at open descriptors, those of ended processes too. The new one took the live stores' own count, and with this bug the tests of spools and spoilt shipments passed. The simulator now also lists the files that each store creates, and fails on one that is removed and still open, after convergence and at the end. That catches the bug |

## Entries without seals, and the Raft spool

Both releases seal every entry, so the code that read unsealed ones is gone, and with it two tests of that alone:
`TestAGroupWhoseLogHasNoSealsYetIsStoppedWithoutOne`, and `TestAnEarlierDirectoryOpensWhole`, whose files were from an unreleased build. The
directories that the releases wrote are opened in `test/operations`.

The Raft spool now uses the store's spool. `TestASpoolIsBoundedAndRefusesDamage` makes the same three checks, with the disk's room as the limit
in bytes. `TestAVoterCatchesUpUnderWritesThatOutrunItsCopy` no longer checks that `raft.spool/` was removed, since there is no such directory.

## The judge of availability, and the storm's probes

The first five are judged under this table.

| Test | Why it was wrong | Now |
|---|---|---|
| A node that repairs damage | Its excuse ended 5 s after a byte was flipped, but a node may find that byte minutes later. That made 351 violations | One restart of 10 s for each damage, from when the node logs its finding. **Stricter** in two ways: to discard data that no fault damaged is a violation, and so is a second restart for one cause |
| The same rule, at first | It took a second finding within 10 s for the same restart. In a rehearsal with 240 replicas the fault's own kill came between the two, and 66 refusals in a restart of 8 s counted | A restart that meets an outage uses up no cause. That record, judged again, has no violation |
| A check of a release | It asked for `latest` on each of 35 queries, and so charged one limit with 35 round trips to the leader. See [the storm](the-storm.md#widening-it-again) | It asks once, since a node never goes back. The limit is still 15 s for the whole check |
| The start of the clients | They connected before a replica had the new database, and error 1049 counted as a refusal | They wait for every node, up to 15 s in all, before any fault |
| `TestPrunedChunksComeBack` | It took error 1049 as proof that a replica had pruned a commit. A replica now reads such a commit from upstream | With its link cut, the replica must say that no source could give the chunk. That shows the chunk itself to be gone, which the old probe did not |
| The simulator's rare paths | `af126a9` dropped "chunks pruned past a hold" when it went from 100 seeds to 32, and this file did not say so | **Restored.** 100 seeds reached it 39, 40 and 47 times |
| `TestADiamondAppliesEachEntryOnce` | A replica now takes small entries from two feeds, so the tip gets two copies | Sound, by a reader who did not make the change. With `feeds = 1` it has the old bound of 1.5 copies. The new bound of 2.5 catches only a feed that sends twice |

A run that fails now has its disks verified too.

These verdicts are model-labelled, by a reader who made none of the changes.

| Change | Verdict |
|---|---|
| One restart for each damage | Sound. It excuses at most 10 s from a logged finding, and a case on each side of that limit is tested |
| A restart that meets an outage uses up no cause | **Weaker than it had to be. Made strict.** Such a restart needed no cause either. So a node that discarded sound data after every `kill -9` would have passed, with 10 s of excuse each time. It now needs a cause that is not used up, and a new case has a finding just after a kill on a sound disk |
| One `latest` for each check of a release | As strict about answers. The same refs and rows must be there, and a node that went back between two queries would now be caught, where a new proof could have hidden it. The check no longer shows that 35 `latest` reads fit in 15 s, which nothing promises. Single `latest` reads are still judged |
| The clients wait for the new database | Sound. It comes before the first fault, and a node that is later than 15 s is not excused. A read that names a database which a node has yet to get may fail within `max_staleness` |
| The probe in `TestPrunedChunksComeBack` | Stricter. A stale node, or a hash that is merely refused, gives another message, so only a chunk that is missing passes. It does not say which of the commit's chunks that is |
| `expectWhatMySQLShows` in the engine's suite | Sound, and stricter than the skips that it replaced. MySQL 9.6 was asked: it gives `VIRTUAL GENERATED` for the hidden column, and warning 1265 for the cut text. The count of warnings and all other cells are still compared. MySQL also lists two columns of InnoDB's, which we do not have |
| The simulator lists the files that a store has open (`ba91303`) | Stricter. It adds a check for a removed file that is still open, and takes none away |

`TestOnlyTheClustersOwnCertificatesPass` had a data race of its own: it overwrote the keys of a node whose server was still in a handshake. It now overwrites those of a second
node from the same false authority, with the same assertions. Nobody else has judged that change.

## SQL

The first is judged in the next section, and the others under this table.

| Test | Why it changed | Now |
|---|---|---|
| `TestTablesAgainstDolt` | It failed whenever Dolt was on the path. Under a padding collation we follow MySQL and Dolt does not, so `'aB '` and `'a\0b'` gave other answers | A table with such a collation gets two other texts. Tests against MySQL cover the padding |
| The engine's suite | Warnings are no longer compared. A few queries use what is now refused | It ignores warnings, and `skips_test.go` has the queries |
| An index on a function of a `TIMESTAMP`, in `datewrites_test.go` | Dolt computes other keys for it, so its writes are refused | Its column is `STORED` |
| An overflow, in `pieces_test.go` | It matched MySQL's wording of the error | It matches the number, 1690 |

These verdicts are model-labelled. The changes to the suite were undone and the suite was run again.

| Change | Verdict |
|---|---|
| The suite ignores warnings | **Weaker than it had to be.** Only their words differed. Their numbers and counts are compared again, and pass |
| It skips `SHOW EXTENDED COLUMNS` | **Lost checks in eight scripts**, among them that `DROP INDEX` removes its hidden column. They are back, and expect MySQL's `VIRTUAL GENERATED` |
| Its other three skips | Sound. MySQL 9.6 shows a `DATE`'s default without a time, and no collation in `Type`. A window beside an aggregate is an error there and here, with another number |
| The index in `datewrites_test.go` | **Weaker, and wrongly described.** It is on a 19-digit member of a document, not on a `TIMESTAMP`. With `STORED`, nothing there read such a number through a virtual column. One new case does, and another demands the refusal when it is indexed |
| The overflow | As strict. The same errors are passed over, 120 conditions must still be compared, and an error on the fast side alone fails |

## Tables beside Dolt, and ranges of commits

The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `TestTablesAgainstDolt` leaves out two texts under a padding collation | **The test was wrong, and the change lost one check.** With the change undone, 3 of 40 tables had other addresses than Dolt's. All three have a padding collation and other *rows*, so our encoding was not at fault, and nor were long values. But nothing then showed that we store such texts in Dolt's order. `TestPaddedTextsAreStoredAsDoltStoresThem` does now. With 160 seeds the test still fails: at seed 134 Dolt crashes on `c2 = 127 OR c2 = 127`, as it does in its own copy of that table |
| "a range is one change" gives `dolt_commit` the flag `--allow-empty` (`ac61d94`) | **As strict, but it went round the new behaviour.** The flag keeps the old history, so each check of a range stands, and the error's old advice no longer applies. But no case had a range over a commit that owns earlier writes, where `HEAD~3` now reaches further back than it did. A new case does |

## Links of real packets

These are judged in the next section.

| Test | Why it was wrong | Now |
|---|---|---|
| The benchmark's `mixed --round-trip 80ms` | It wanted a lag of two links, but a relay now takes a short cut over one | The same bound, with `discover = false` |
| `TestBadFlagsAreNamed` | MariaDB no longer needs `--hops` | It is still refused for a scenario that needs branches |
| The tests of bulk's window, and of the benchmark's SOCKS gateway | Their code is gone | The governor must fill over 95% of a simulated link, as the window had to. **Looser:** its queue is judged at p90 and not p99, a link that changes gets 15 s and 85% where it had 5 s and 95%, and the round trips are 2 to 200 ms where they were 0.2 to 250. New cases cover a foreign delay, and a proxy |

## Verdicts on links, the dashboard, the alerts and the console

The verdicts are model-labelled, by a reader who wrote none of these tests. The last five rows cover `5677a85` to `a53d061`.

| Change | Verdict |
|---|---|
| The governor's test in place of the window's | **Looser, and without need. Restored.** Besides what is listed above, it allowed a queue of three eighths of the round trip and not three sixteenths, gave a new link 15 s to settle and not 1 s and 40 round trips, allowed 30 ms and not 25 after a change, and had lost the link that is busy the other way. The governor passes all the old bounds unchanged. The closest are 95.7% of a link that became longer, and a queue of 12.5 ms against 15 on the shortest link. One difference remains: the queue is sampled every 2 ms, the governor's step, and not every 0.1 ms |
| `mixed --round-trip 80ms` sets `discover = false` | As strict. The bound checks that the benchmark's links delay what crosses them, so it needs a known path. Other cases run over links with the default |
| `TestBadFlagsAreNamed` | As strict. The old refusal no longer exists, and MariaDB without `--hops` now has a run of its own |
| The benchmark's SOCKS gateway | Sound. The gateway that the fault tests use is still fuzzed |
| The dashboard's silent region also gets the leader's `silent` problems | As strict. A real leader reports them, and the counts are the same. An old report without one now means `unheard`, which `TestTheDashboardAfterAnElection` checks |
| The pointer is put on the table before "Held still" is wanted | As strict. The page now scrolls to an answer, which moved the table from under the pointer |
| Two expected sentences of the dashboard | As strict. Both are matched as fully as before |
| The console's table has `FEEDS` | As strict: the whole text is still compared. Its fixture gives each node its upstreams as feeds, so it would not notice if the column showed upstreams |
| The alerts | Stricter. Two cases were added, each with times at which the alert must not fire, and none was changed |

## A second reading: epochs, siblings, the Raft spool and entries without a MAC

The verdicts are model-labelled, by a reader who made none of these changes. One check had been lost.

| Change | Verdict |
|---|---|
| Four tests no longer expect epoch 1 | As strict. They compare with the number that the promotion returned, and still check where the epoch starts. The roster's test draws its number from a clock at 1970, which is the hardest case for outnumbering old starts |
| A replica serves the bulk service | Follows the new rule. The refusals of the log and of snapshots remain, and a forgotten node is now also tried |
| `TestASpoolIsBoundedAndRefusesDamage` | Sound together with the store's tests. Its limit in bytes is now a stand-in's, so it shows only that a refused batch is not queued. `TestSpoolsTakeHalfOfTheSpareDiskAtMost` checks the real limit |
| `TestAVoterCatchesUpUnderWritesThatOutrunItsCopy` no longer looks for the spool's directory | **Weaker. Restored.** Nothing showed that the spool's space comes back. The store must now count no spooled bytes, and the test fails when the spool is not closed. It waits for that, since the count includes shipments, which are kept for 10 s |
| The two tests of entries without a MAC are gone, with `store/testdata/version1` | Sound. The files were committed in `0b94109`, before `1252a5d`, and their test said that they came from a build before MACs. `1252a5d` will not open a voter or promote without the secret, and signs each entry where it commits it. The store's format version is the same as in the releases, whose own directories `test/operations` opens. A directory that still has entries from such an unreleased build no longer opens |

## With the mends of the bugs of 9cc68fa

Three independent, model-run reviews read the changed tests, up to commit 2b26f21. Most were found as strict as before, or stricter. These were not.

| Test | What changed | Verdict |
|---|---|---|
| `TestWhatDoltCollectedDuringAnOutageIsAGap` | It waits for the next second before it forces a branch back | Weaker. **Restored**, without the wait: Dolt makes that test's commits on main, so no branch of it goes back. `TestABranchThatWasForcedBackDuringAnOutageIsAGap` is new, has one that does, and must wait, since [within one second that leaves the bytes of a restore](evidence-of-a-restore.md#what-cannot-be-told) |
| `TestTheCursorIsVoidAfterWritesOfTheClustersOwn` | It agrees to the loss with `--yes` | It had demanded that the setting deletes a confirmed branch |
| The checker's forced moves and resets | One that changes nothing now has a position. So its entry is matched as unclaimed, and the branch must be at its target there | Slightly looser in one respect, and stricter in another |
| The `promote` helper of `internal/primary` | It counts entries, and no longer checks the kept position | Weaker. It hid [a bug](bugs/kept-write-called-lost.md), which now has a test |
| `TestARepairDoesNotCircleBetweenTwoDamagedNodes` | Its repairs are not passed up, while a follower's are | Weaker. Restored below |
| `isOverPrefix` in the comparisons with Dolt | It excuses a refusal for a unique prefix without checking that it is due | Weaker. Restored: two such rows must be among those of the table and the statement |
| `ignoreMethodsOfJoins`, and six skips of the engine's suite | The engine's join methods are not demanded. The skipped cases expect what MySQL does not do | Rows are still compared, except in two skips about types |
| `TestARestoredPrimaryIsCaught` | It also rolls the milestone back | Narrowed: with the milestone, the primary waits before anybody contradicts it |
| `TestAFaultySiblingCostsTheOthersAMoment` | It turns `discover` on | Narrowed: siblings now need that |
| `TestDamageIsNotTakenForTheEnd` | Damage to a header alone is tolerated | Mixed: it has further checks |

## After 2b26f21

The verdicts are model-labelled, by a reader who made none of these changes but the first.

| Change | Verdict |
|---|---|
| `TestARepairDoesNotCircleBetweenTwoDamagedNodes` | **Restored.** Its repairs are passed up again, between voters and now also between relays. A new test sends one round a relay that lacks the chunk. Both fail without the guard, the first with 1,004 repairs |
| `TestVotersThatAllHaveOldDisksWait` gives back the disk of the voter that came furthest | As strict. The old test was wrong whenever the other two had committed an entry after the first had stopped: they must then wait. In a tie it still takes the first voter's disk, and the refusal is checked as before. It passed 20 times in a row |
| The fault tests run in a mount namespace of their own | As strict. No fault, limit or check has changed. Go makes the new namespace's mounts private, the second process's failure or death by a signal is the first's failure, and without the right to make a namespace the tests run as before. `TestNoOtherProcessSeesTheVolumes` fails if the second run is lost |
| `TestALeaderWritesForAnotherVoterOnlyInTheTermItWasAsked` asks again after `ErrNotAsked` | As strict. That error is the contract while the dial takes over a second, and says that the leader did nothing. Any other error still fails, and so does one that lasts. What the test is about, the term, is checked as before |
| `TestOneEntryCreatesManyRefsAndOneDropsThem` runs alone, and `make` runs few packages at once | As strict in what they assert. They give up some load that was there by accident, and that no test relied on |

The next verdicts come from reading each change against b8a9ce9. None was undone and run again.

| Change | Verdict |
|---|---|
| `TestDecisionsOutlastTheLossOfAllPrimaries` expects no valid token after a restore | Follows a stricter rule. After a promotion it demands the same as before. After a restore it also demands the refusal's reason, and that a new token works |
| `TestThePrimaryJudgesAWriteByThePolicyAtItsPosition` hashes the namesake's password afresh | As strict in what it asserts. It no longer tries a namesake with the very same hash |
| `TestWhatDoltCollectedDuringAnOutageIsAGap` no longer waits for the next second | Restored |
| `TestNewCommandsWaitForAVoterOfAnEarlierRelease` | As strict, with two more demands |
| `TestAnUploadStopsCountingAsPresentOnceItIsNotWhole` reads a new root first | As strict. The old root now keeps the parent, so the refusal needs the new one |
| `TestALoopThroughDoltBringsNoBranchBack`, an expected failure before | Mixed. It demands the pause, its reason and unchanged refs, also under a new leader. But the branch and its tracking ref now come in separate roots, and the case of one root is gone |
| `TestOneFullVoterStopsNoMajorityThatHasRoom`, an expected failure before | Narrowed. It passes for a full voter with a smaller disk. Among equal disks it now demands the refusal |
| `TestAPromotionKeepsThePositionThatItsPlanNames`, an expected failure before | As strict: it compares with the position that the plan prints, with and without a survivor |
| The engine's suite runs under the default `sql_mode` | Stricter. Only zero dates get the engine's mode, and only our exact default is shown as the engine's |
| The suite expects the opposite for hidden places of quotients | As strict, if MySQL 9.6 answers as its author reports. Each case still has one expected answer |
| The suite skips cases that expect a view to keep its `*` | Narrowed: those `SHOW CREATE` texts and rows of `information_schema.views` are no longer compared there |

Not reviewed: `TestAMirrorWithoutItsSourceIsStale`, `TestAnImportedPasswordEndsInEveryFile`, the moved cases of views, restores and
readmissions, the replaced test of quotients, `isOverPrefix`, and the tests of `promote`'s advice.

These were changed by the reader who wrote the verdicts above, and have had no other:

| Test | What changed |
|---|---|
| The storms' check of a release | On a voter its dozens of queries are one transaction, so it asks the majority once. They share 15 s as before |
| The storms | Fewer clusters run beside one. Their old faults, seeds and limits are the same |
| "The record is conclusive" | If the voters were lost, rows of `relaychain_log` may lie beyond the last entry that a feed delivered. A feed's gap still fails |
| `TestALostReplicaKeepsItsPlaceThroughARestartOfAllPrimaries` | It waits for the floor before the kill, since the place is committed with it |
| The expected failures of the credit and of refused writes | Each is replaced by a test with more cases |

## The checker, the storms and the rest, from b8a9ce9 to cb104de

The verdicts are model-labelled, by a reader who made none of these changes, and who read them but ran nothing.

| Test | What changed | Verdict |
|---|---|---|
| The storms' check of a release | On a voter its dozens of queries are one transaction | **Weaker.** The workload was eased after the check had timed out on a starved machine, which the rule forbids. The 15 s are the same, but the voter now asks the majority once in them, and not for each query. The answers are compared as before, and single reads still ask |
| The storms' places | A cluster under the storm's load takes three of the six places, and all on a small machine | **Easier conditions, the same assertions.** No limit or seed changed, and the load that is gone was there by accident. But a pass now says less about a busy machine |
| `TestStorm` and `TestLossyStorm` | A new lane of rare operations | **Mixed: more kinds of fault, and more time that is excused.** Six of its ten operations count a voter out of the majority, five of them for 7 s or more, after a rest of 10 s on average. The old lanes take the majority away only seldom, since that excuses every refusal; now it goes more often. An old lane's blow is also dropped while the new lane holds its victim. Neither effect was measured. `TestEachRareOperation` has no other fault on its voters |
| "The record is conclusive" | If the voters were lost, rows of `relaychain_log` may lie beyond the last entry that a feed delivered | **A wider excuse, for a sound reason.** The table skips other databases, so the old check failed lawful records. But any number of rows may lie beyond, and they are not judged. "A feed's gap still fails" is not always so: only the first account of each entry is looked at, so the gap passes if the table gave all the later entries first. The new test lacks that case. Records in which the voters survive are judged as before |
| `TestADistantVoterKeepsUpWithCommitsThatAreShipped` (`117b66a`) | 28 commits where it had 40, and `min_history = 1h` | **A lighter workload.** The reason is fair: with 32 entries waiting, the voter could now pass by skipping ahead, which has its own test. But the load lasts about 5.6 s and not 8, and the bug showed after about 5 s. Forty commits, and a demand that no copy was taken, would be as strict |
| `TestASeedReplaysInItsOrder` (`4fd67fb`) | It needs `-plant replay`, which CI and `make planted` leave out | **Weaker.** Runs differed on busy cores, and the test was set aside without the cause being found. It is new since b8a9ce9, and [the bug](bugs/q57-weakened-checks.md) says so and is only partly fixed |
| The checker's outages | An outage has a reach. A clock's jump excuses nothing, nor does the sound time before a power loss or a change of disks | Stricter. No old fault excuses more, and the grace and the limit for a restart are the same. The move to a volume has an outage of its own, within the time that was excused before. An outage that never ends is only for a joined replica that leaves |
| `TestAnOutageExcusesOnlyWhatItCanCause`, for `TestARefusedWriteNeedsAnExcuse` | Writes are judged | Stricter: exact counts in twelve cases. Six errors need no excuse, whether or not they were due: 1007, 1049, 1062, 1213, 1227 and 1452 |
| `TestDamageExcusesOneRestartFromWhenItIsFound` | It counts its story's three failed writes | As strict. All counts are still exact |
| The storms' workload | Undo, bots and retries are added | Stricter. The old rates, sizes and duration are the same, and each old lane draws from the same seed |
| `TestCreditFollowsAProxiedLinkThatChanges`, for an expected failure | Seven cases | Stricter. It demands 90% of the link and a short queue, where any growth of the credit was enough |
| `TestCreditFillsALinkBehindAProxyAndNotItsBuffers` | It takes the longest queue of the second half, and not the last | Stricter, with the same bounds |
| `TestALostReplicaKeepsItsPlaceThroughARestartOfAllPrimaries`, an expected failure before | It sets `min_history = 1s`, writes, and waits for the floor before the kill | **Narrowed.** Some wait is due, since the place is committed within 5 s and not at once. But the test no longer has an idle cluster with its defaults, and does not hold the leader to the 5 s |
| `slowLink` in `doubts_test.go` | It refuses a question whose context has ended | As strict. No assertion changed, and asking with such a context no longer succeeds |
| `TestRareExpressionsHaveTheValuesOfMySQL`, an expected failure before | Its bit case passes in another test. `1/3*3 = 0.9999` gave way to the manual's example | As strict for bits. For quotients the expectation is reversed, not met: we [differ from MySQL 9.6 on purpose](converting-by-sql-type.md#where-we-differ-from-mysql-96-on-purpose). The new case is exact, but no test of ours has `1/3*3`, whose value the reference gives |
| `isOverPrefix` | It demands two rows that are cut alike, and differ | Restored, with a test of its own. It applies an `UPDATE`'s `SET` to every row and ignores the `WHERE`, so a few needless refusals could still pass |
| The cases of views, expected failures before | They moved to `views_test.go` | As strict, with more cases, but for one. **Narrowed:** a view in another database over a table without its database must now be refused with 1235, where MySQL's rows were wanted. The reference has that limit |
| `TestAMirrorWithoutItsSourceIsStale`, an expected failure before | It waits for the refusal, and checks much more | Stricter in what is refused, and where. It does not bound how soon: only the suite's patience does, and not `max_staleness`. The old test waited as long for the finding |
| `TestARestoreThatLeavesNoEvidenceIsNotFollowed`, an expected failure before | It is the case "alone" of `TestADeleteThatLedBackToAnEarlierRootIsRememberedBeyondTheLog` | Stricter: the same steps, and three more cases |
| `TestAReplicaThatCannotDiscoverHearsOfAReadmission`, an expected failure before | It has real processes | Stricter. The replica must get a write through the readmitted relay, with its other upstream dead |
| `TestAnImportedPasswordEndsInEveryFile` | It imports a second time | Stricter |
| `TestEveryDownloadFitsTheSocketOfAFrozenLeader`, an expected failure before | It also has a source that is pushed to | Stricter, with the same bound |
| The tests of `promote`'s advice | Rewritten for the plan's new fields | Slightly looser in one match: "has more", in place of "promote it instead", also fits the objection that a node cannot be promoted. `test/operations` still demands the full words. Stricter otherwise: the expected failure now demands no objection at all |

Two of these were then undone. The check of a release is no longer one transaction on a voter; the three storms passed twice each
with that, on twelve cores. The distant voter gets 40 commits again, and must take no copy. Neither has had a further reader, nor has
the simulator's client, which now says that its read counts in the hit rate, as a query does.

## What was still looser than at 9cc68fa

A reader who had made none of the changes above took those that were called looser, or had had no second reader. The verdicts are
model-labelled. What this reader changed has had no other.

| Test | Verdict |
|---|---|
| `TestStorm` and `TestLossyStorm` | **Restored.** They have the lanes of 9cc68fa again. The storm with the rare lane is a test of its own, `TestRareOperationsInAStorm`, and `-rare` adds that lane to the other two. So CI no longer has rare operations on real packets. At CI's size the lane cost little: two runs judged 25,392 and 27,170 reads without it, and 27,104 and 24,945 with it |
| "The record is conclusive" | **Restored** for feeds: an entry that a feed delivered beyond a gap fails, whoever gave it first. The new case fails with the old rule. Rows of the table may still lie beyond the feeds once the voters are lost, since lawful records have them |
| The checker's forced moves and resets | As strict as is sound, and left. A move that changes nothing now gives a position, so the record cannot tell it from one that made an entry. Such a move passes only if the branch was at its target at that position, and at some moment of the call. At 9cc68fa one that changed nothing needed only the latter. New cases try a lost move at every position, and one move for two entries |
| `TestALostReplicaKeepsItsPlaceThroughARestartOfAllPrimaries` | **Restored** to an idle cluster with its defaults. The replica dies as soon as the leader has heard it, and the primary is stopped 10 s later. `TestAnIdleLeaderCommitsAMembersUpstreamAtItsNextTurn` holds the leader to the 5 s, in simulated time |
| `TestALoopThroughDoltBringsNoBranchBack` | **Restored.** The case of one root is back, under the old leader and a new one. The case of three roots needed them written within 250 ms of real time; the server now holds late requests until they are |
| `TestASeedReplaysInItsOrder` | **Restored** to `make planted`, since [the cause is found](bugs/q57-weakened-checks.md) |
| `TestAWholeRelayCollectsWhatItHasPassedOn` | It failed once on crowded cores, since the relay no longer had the chunk, or not yet. It had turned the relay's own passes off just before, and one could still be due; that cause is from reading. They are now off from the start, and the test waits until the relay gives the chunk. One collection must remove it, as before |
| The check of a release; the distant voter's 40 commits | As strict as before they were eased. Both passed on six shared cores |

## The changes since `41a8bc77`

Every removed or changed line of a test, of `internal/verify` and of the `Makefile` was read by a model that did not write them, those
of the section above too. The verdicts are model-labelled. MySQL's answers were taken from the authors, and not asked again. The three
restorations have had no other reader.

| Change | Verdict |
|---|---|
| `TestOperatorsAnswerAsTheEngineDoes` took the Spanish collation for `utf8mb4_0900_ai_ci` | **Weaker, and restored.** The reason is true: only 345 and 324 of 1,500 statements now go direct under the latter. But those were no longer compared. Both collations run: the Spanish one must send a quarter direct, as before, and the other a fifth |
| Beside Dolt, tables with `utf8mb4_0900_ai_ci` lose the text with a NUL | Sound for the NUL, which Dolt weighs. **They also lost the text with a trailing space**, for no reason. It is back, and agrees |
| `TestATableWithTwinsIsRewritten`, an expected failure before | Stricter, but **it had dropped the statement that failed**, a `MODIFY`. That is back, for all five tables |
| Four recorded queries of `TestStoresThatDoltWrote` are compared with a scan | Slightly weaker: both sides were ours. They now have MySQL's answers, as the next section says |
| `make race` leaves out the consensus, and runs one test at a time on a small machine; `make test` has three turns | **Easier conditions, the same assertions.** The consensus starts no goroutine. `make test` still runs every package |
| Two more skips of the engine's suite; two `CALL`s moved out of Dolt's recorded answers; a broken view is listed | Sound. Each has an exact case elsewhere, or follows the new rule |
| `AS OF` a time without a leader | Follows the new rule, which refuses more. An answer is still demanded where a later entry or an earlier answer covers the time |
| `TestAWholeRelayCollectsWhatItHasPassedOn` waits for the chunk | As strict. The relay must give the chunk, where any answer but "no copy" was enough, and one collection must remove it |
| The overtaken snapshot, the interrupted shipment, the late write, the upload that is not whole, the pruned position | As strict or stricter: the setup changed, and no bound. That a snapshot is accepted is now checked in `protocol` |
| The expected failures of a relay's reports, a tag in a loop, `ß` and a column that is added again | They became plain tests. What is left of the first three has an expected failure of its own |
| `TestAPushKeepsTheAttributesOfANumber` became an expected failure | Follows the product: [its guard was removed](bugs/push-guard-refuses-everyday-pushes.md), and the bug is open again. No release had the guard or the test |
| The restorations of the section above; ports that are held for stopped replicas | As strict or stricter |

The new tests were read for sleeps, short timeouts and checks straight after asynchronous work, and none needed a change. Most of those
that run on the real clock were repeated 5 to 15 times, four packages at once on three cores, without a failure.

## Every released test against `9cc68fa`

The whole difference from the release was read, file by file, by a model that wrote none of it: each test, fixture and checker that
lost a line, what was inserted into released tests, and the restorations of the two sections above. The verdicts are model-labelled.
The changed SQL answers of the engine's suite were asked of MySQL 9.6 again, and held. `.ci/run` is unchanged, and no test file is gone.
The three restorations of the last section are sound. Those of this one (`4f6f1b0f`, `494e4566` and `960605ef`) were read by a second
model, which found them as strict or stricter. `TestACopyCostsWhatFollowingDid` then passed 12 runs of 12, and 4 of 4 under the race detector.

### Restored

| Test | What had been given up | Now |
|---|---|---|
| The Raft simulation | Two new kinds of fault changed the draw, so every seed had other faults, and the old kinds fewer | `TestSimulation` and the seven released planted bugs draw as released. `TestSimulationWithBadLinks` has the new mix |
| `TestRandomClustersKeepEveryPromise` | 75 of its 100 seeds had promotions, each of which deposes the leader | None has. Those 75 run again with them, in a test of their own |
| Eight comparisons of heads, in `store`, `primary`, `follower` and `sim` | A head gained a slice, so only its mark was compared, and not its digest, tombstone or MAC | The whole head |
| Four recorded queries of `TestStoresThatDoltWrote` | Both sides were ours | Fixed digests from MySQL, over the rows that Dolt gave. Two tables went there without their primary key, in which MySQL sees twins |
| The suite's cases of a view's `*` | Skipped, with the definers, the security types and a whole script on broken views | They run, and expect the columns spelt out |
| The suite's unions with a `NULL` | Three queries were skipped, two of them for one column's type | They run, with that type restated. For `1` beside `NULL` it is `TINYINT`, as for `1` alone; MySQL has `INT` for both |
| The suite's joins | No index was compared wherever a method was named | Only three queries expect one index fewer. The others compare as released |
| `TestThePrimaryJudgesAWriteByThePolicyAtItsPosition` | The namesake with the very same hash was no longer tried | It is, and must be refused |

### Replaced, since it was wrong

`TestACopyCostsWhatFollowingDid` failed 5 runs in 25 on crowded cores. It measured disks after a sync, which writes no index. The live
replica had 6 KB of its 702 KB there, and a copy whatever had come by its last checkpoint, 444 KB or more. So the ratio was from 1.08
to 1.12 by chance, against a bound of 1.1; at `9cc68fa` it reached 1.097 in 12 runs. Each store now writes its whole index first, and
the ratio was from 0.940 to 0.943 in 15 runs. The bounds are lower to match: 0.955 leaves a copy's packs and log 45 KB to grow, where
1.1 left up to 53 KB, and 1.04 leaves a resync less than 1.3 did.

### Still looser than at the release

| What | Why |
|---|---|
| Fewer packages and clusters run at once, `make race` runs fewer tests at once and not the consensus, and the test of many refs runs alone | No limit, seed or assertion changed, but the load that was there by accident is gone. The tests judge availability, which a node without a processor lacks |
| The checker lets the table's rows lie beyond the feeds once the voters are lost, and matches a forced move by its target and position | Lawful records need both |
| `TestARestoredPrimaryIsCaught` also removes the milestone | With it the primary waits, and the fork cannot be made. `TestVotersThatAllHaveOldDisksWait` has that case, within one process |
| Under `utf8mb4_0900_ai_ci` a fifth of the operators' statements must go direct, not a quarter; and beside Dolt no text has a NUL | That collation now has MySQL's order. All statements are still compared |
| The suite no longer compares the methods of joins | The planner is ours |
| Seven queries of the suite are skipped: four on `ONLY_FULL_GROUP_BY`, an inner `ORDER BY` and two `ALTER`s | MySQL contradicts the suite on them. Of two that differ only in qualified names, one was asked |
| Beside Dolt, a write that we refuse over a unique prefix is not sent to Dolt; some defaults, and a key beside a virtual column, are shown as Dolt shows them | The refusal must be due. Package `compat` has MySQL's forms |

### Each file that lost lines

| Files | Verdict |
|---|---|
| `Makefile`; `faults/main`, `rig`, `lossy`; `primary/huge` | Fewer at once, above. Otherwise the same |
| `faults/faults`, `nemesis`, `storm`, `links` | Stricter: fewer excuses. The released lanes have the same faults, seeds and lengths. The workload has more kinds of client, and none fewer |
| `faults/promotion`, `promotion_storm` | Follow the rule that an epoch's positions begin at its number, and demand more |
| `faults/collection`; `planted/planted`; `bench/testbed/server.go` | The same check or bug, on changed signatures; a port that stays free |
| `checker/available.go`, its test, `events.go`, `judge.go`, `reads.go`, `record.go` | Stricter: writes and `wait` are judged, and damage excuses one spell, not all later reads |
| `checker/linearizable.go`, `writes.go`, `reference.go` | Forced moves and the table's rows, above |
| `checker/workload`: `access.go`, `bank.go`, `inspect.go`, `node.go`, `run.go`, `tickets.go`, `write.go` | Additions and moves. Every released client and last check still runs |
| `sim`: `check.go`, `converge.go`, `holds.go`, `primary.go`, `truth.go` | The same checks, for positions with holes. Only a node on an abandoned history is excused, and it must answer nobody |
| `sim/sim.go`, `sim`, `feeds`; `consensus/sim`, `sim_node`, `sim_world` | Restored, above |
| `operations/fork`, `recovery`, `join`, `upgrade`, `govern` | New wording, held ports and one more release. A removed user must now be refused where an old file let it in |
| `primary/admin`, `followers`, `write`, `chain`, `rig`, `recovery` | Exact as before: decisions are now entries, and a promotion is held to its plan. `chain` asks again only after "not asked" |
| `wal/wal` | A damaged header alone must now lose no record. The other four damages are refused as before, unless the entry was applied |
| `store/store`, `model` | `Discard` is gone with its test; `TestAMoveOfDamagedDataIsFinishedFromAnyStep` has what replaced it. A changed digit of the version is damage, and another format is still named |
| `follower/copy`, `fill`, `limits`, `rig`; `bulk/credit`; `peer/issuer`; `transfer/faults` | Replaced or restored, above; the rest are stricter, with the same bounds |
| `mirror/capture`, `fakedolt`, `mirror`; `remote/export`, `harness`, `remotetest.go` | As strict. The invalid name has a test of its own, and losing a branch needs consent |
| `access/users`, `policy`; `server/server`, `protocol`; `httpapi/server`, `feedrows`; `operate/operate` | Changed signatures and additions. An empty users file now removes everybody, which has a test |
| `enginetest/answer`, `compare`, `harness`, `recorded`, `skips`, `suite`, `targets` | Above. The harness is stricter, and one refusal became rows |
| `compat/padding`, `compattest.go`, `subquery` | The same digest and checks. One plan must name an index, where any join would do |
| `server/operators`, `asof`, `branches.txt`, `revisions.txt`, `past.answers` | Above; a future time is refused, and a refusal has other words; two `CALL`s have MySQL's column names in `past_test.go` |
| `table/testdata/statements.txt` | Two joins gained the `ORDER BY` that their expected order needs. The rows are the same |

### From `49d003fd` to `960605ef`

These were read, and not run again. Of the released files, `server/protocol` and `table/helpers` have a new parameter, and `faults/main`
a flag's text. The other tests are newer than the release.

| Change | Verdict |
|---|---|
| Expected failures of floats with places, a renamed table's keys, a procedure's `ENUM` and `HAVING` beside a subquery | They became plain tests, with more cases. One was dropped while it still failed, and **is back** as an expected failure in `floatresults_test.go`: `price = 19.99` over `price UNION ALL 1.5e0` counts 1 in MySQL and 0 here. [The bug's note](bugs/float-places-count-truncated.md) says why |
| `SUM(price)` is compared with 20.09, and not shown | As strict: `floatresults_test.go` has what each protocol shows |
| `TestAPushKeepsTheAttributesOfANumber`, an expected failure that wanted a refusal | Follows the fix, which takes the push. `test/dolt` asserts the attributes |
| `TestEqualRowsWithKeysFromTwoCountersAreNotTakenForOne` gives its keys itself | The same assertions, on a state that inserts in turn no longer reach |

### From `960605ef` to `92d561b8`

Every test file that lost a line was read by a model that wrote none of them. The verdicts are model-labelled. The new cases of collations,
floats and `TEXT(n)` were run on MySQL 9.6, and held; the two new digests of `enginetest/recorded` were not asked again. The two
restorations have had no other reader.

| Change | Verdict |
|---|---|
| `awaitCollected` asks for the chunk before its query | **Weaker, and restored.** It demanded both answers, but could leave the chunk in a relay's cache, which two callers take to be without it. It now also collects until the chunk is gone again. `TestAWholeRelayCollectsWhatItHasPassedOn` fails if `DropSpareCache` does nothing |
| The operators' test has `utf8mb4_0900_bin` for the Spanish collation | **Weaker, and partly restored.** The Spanish one is compared again. It now weighs `ß` as `ss`, so 345 and 324 of 1,500 statements go direct: its bound is a fifth, and only the binary one has a quarter |
| Beside Dolt, tables with `utf8mb4_0900_as_cs` get texts on whose order both agree; two recorded queries have MySQL's answers | **Weaker there, of need**: Dolt's order is not MySQL's. The hard texts' trees are still compared with Dolt's, and that order with MySQL |
| Turkish `UPPER` and `LOWER`, and a float's places in a virtual column, became expected failures | **Weaker**, as their fixes were undone. The virtual `p = 0.01` is now stored; the expected failure has only a virtual `CONCAT` |
| A node with an upstream of the first release must get its data, where it had to say that it was not ready | Stricter for that upstream. The product's rule of "not ready" went with its assertion; `faults/promotion` still demands the finding of incomplete data |
| A second squash no longer has to take edits of the column that the first brought | Follows a rule that was withdrawn. That merge is no longer asserted; six cases demand that no value is lost |
| A view of itself is refused, so two tests make the cycle through `db/main`, one with 900 `OR`s for 300 | As strict: the depth limit must still be met, and the shallow cycle must fail too. MySQL also refuses the definition, with 1146, which both tests now demand in the place of 1462 |
| Three `DESCRIBE`s of the suite are skipped | Sound. MySQL contradicts them, and package `compat` has its answers |
| `seed` of a node at a fork exits with 2; a relay must refuse a commit below the floor; `Müller` equals `Mueller` | Stricter. The last two were expected failures |
| `textorder`, `reflog/epoch`, `repotest`, `consensus/sim`, `sim_node` and `restart`, `enginetest/clone`, the procedures' store, an address in `promote`'s message | As strict or stricter, with the same seeds and rounds |

### Since `adbe729a`

Every test file that lost a line was read by a model that wrote none of the changes. The verdicts are model-labelled. The new and changed
tests of package `compat`, as of `87df0c39`, were run on MySQL 9.6, and held. No skip was added, and nothing in `test/faults` or `internal/verify` changed.
The restoration has had no other reader.

| Change | Verdict |
|---|---|
| The expected failure of a shipment after a crash became a test that stopped its replica in order | **Weaker, and restored.** Such a stop saves the stage by itself, so the bound on the bytes said nothing of a crash. `TestAShipmentGoesOnAfterACrash` now starts from the disk as a power loss leaves it, with the same bound. It fails without checkpoints |
| The source without a journal in `TestAnotherURLOfTheSameSourcePausesNothing` has `refs/internal/create` | **Weaker, of need.** One without it [cannot be told from a clone](bugs/moved-clone-without-remote-deletes-branches.md), and now pauses the mirror |
| The clone in `TestAnotherURLOfACloneThatHasTheSourcesFilesPauses` deletes every branch in turn | **Narrower, of need.** Its old journal, with one delete, is what a user leaves, and [is now followed](bugs/different-urls-pause-mirror.md) |
| A reboot without a goodbye lingers, in `roster/silence_test.go` | Follows the fix, and is stricter for `wait`. An orderly reboot must still not linger |
| In `TestDeletesInOtherDatabasesDoNotHoldAPushUp`, the deletes give way when they are asked to | Follows the fix, and is no longer an expected failure. `primary/lulls_test.go` demands it of real voters; no test joins the two |
| The suite's view that is made under `ANSI_QUOTES` is shown with backticks | As strict. MySQL shows backticks in the default mode. Under `ANSI_QUOTES` it quotes every name with `"`, as neither text does |
| A view that reads itself gets 1146 for 1462; `CONVERT TO` beside a default collation runs, where it got 1235 | Stricter, and MySQL's answers |
| Expected failures of a made-up follower, a missing column, Turkish cases, a virtual column's places and `MEMBER OF` | They became plain tests with the same or more cases. What is left of the first, third and fifth has a new one |
| Other new expected failures: a revoke after a delete, several shipments, a look after a lost connection, a lock's last holder, a twin's leftover upload, a table that passes for a copy, and the collations of views, variables and rare comparisons | None replaces a test that passed, and each has a known issue |
| New expected failures of `ORDER BY @@name`, a document that is set to its own text, and `u = UPPER(a)` under a Turkish collation | No test had them. They mark what fresh fixes brought, and each has a known issue |
| `remotetest`, `follower/rig`, `server/doubts`, the mirror's padding, `operations/stale` and `decisions` | Helpers with more options, and more cases |

## Since db34dfc

A model that had not written the change read each of these, except where the last column says otherwise.

| Changed | Why | Second reading |
|---|---|---|
| Tests of levels, introductions and the old service for chunks went | their code went | No loss. Those of provenance became stricter |
| Tests of `redate.go` and of the fence that searched queues | replaced by those of clocks and tickets | As strict |
| Six tests that expected a mirror to follow a loss and a collection during an outage | that now pauses, which is asserted | They follow the cure. Two were run and not read |
| The storms have an operator who consents to that one pause, when Dolt takes part | the same | **Weaker:** it hides a needless pause with that reason. Two other tests cover that |
| `TestPausedPrimariesDoNotHoldUpDoltsCollection` waits for its deletes first | the same | It still tests its point |
| Tests that promote pass `--all-named` or `--admit`; those of a rollback drop the machine's memory | new refusals | As strict |
| Keys under two names of a table may have gaps; a swapped-in copy that changed a row clashes | the cures | They follow them |
| Expected failures that now assert the documented behaviour: q20, q28, q32, q34, q41, q46, q50 and others | no fault of ours | Sound, but they are no fixes |
| `TestTheIndexFindsWhatAScanFinds`, a client without plugins, error 1040 before the login | by mistake | Each had lost cases, which were put back |
| The test of an index on a Turkish formula builds its table itself | SQL now refuses it | It lost its prepared run |
| The simulator's sockets fill, and a reset drops the peer's queue | links that a region shares | Stricter. Both are what TCP does, no fault went, and couriers' frames are garbled too |
| One case of `isolation.txt` expected a session to go back to a read lock | that was a bug | It follows the cure. Every line of db34dfc's file is still there |
| `TestATreeOfOrdinaryKeysIsNotReadWhole`, and the cold search's bound of 30 chunks | every index under a Unicode collation [is now checked whole](keys-in-two-orders.md) | **Weaker, of need,** for the first search alone. The 60 reads still bind later ones and two other collations. The cold search may take 15 round trips, not 20, and 1,000 chunks |
| `TestKindsAreComparedAsInMySQL` records `BETWEEN` by itself | MySQL answers it otherwise than `>= AND <=` | Stricter: two more queries, and no old checksum changed |
| The dashboard's test ignores the browser's log of a request for `ed*` | a new case sends it on purpose | As strict for every other request |
| Four cases expect the login as the committer | `--author` no longer sets it | They follow that, and three check the author too. The case of `dolt_blame_t` now tells its commits apart only by their messages |
| A limited user's `status` needs "the role monitor" | the new role | As strict |
| A waiver is not heeded before its grant; the expected failure of a kana mark is an assertion | the cures | Stricter |
| Two more groups of letters in `textorder` | kana marks and Chinese words | Wider, with somewhat fewer draws for each old group |
| `workload/transaction_test.go`, `primary/promotedecisions_test.go`, and the fixtures of floats, mirrors, decisions and HTTP | moved code, and new kinds | Every assertion stays, and some were added |

## Since ed8b7efd

A model that had not written the changes read these, up to `cf903c85`. The checker did not change.

### One collection that spared an orphan

`TestAVoterFetchesWhatItPruned` failed once under load at `83d70652`: the voter still had the orphan after a full pass. **The test was
at fault.** It pruned to the head while the group's floor was 0, which a node does not do. The voter's backfill looks every 100 ms for log
that is missing above the floor. If it copied the entries back between the pruning and the marking, they rightly kept the orphan.

The first guess, of the author and of the reader, was a lease. But neither the create nor the delete leases the orphan, and leases that ended 150 ms
late failed none of 8 runs. With 24 groups at once on two cores, the old setup failed 8 of 1,300 times. Each time the pass had pruned three
entries and met no leased root, and afterwards the log began at 0 again.

Collecting until the orphan was gone was weaker: it allowed a pass that spares garbage, and the backfill could still bring the orphan back
before the write that is meant to fetch it. Now the test keeps almost no history, waits for the group's floor, and collects once.

`TestAVoterBehindTheFloorTakesASnapshot` and a case in `counters_test.go` also prune above the floor, in a loop. By the code, a backfill could
there spare the laggard its snapshot, and they would pass all the same. They are unchanged.

### The rest

| Changed | Why | Second reading |
|---|---|---|
| A TCP flow had to keep 45% of what it has alone, not 50% | the simulation had once measured 51% | **Restored** to 50%. It keeps 54% beside bursts, and 62 to 64% beside a long transfer |
| A link that begins to lose packets: "no cut is left", not "never cut" | one loss at a shared queue now cuts, until the link proves noisy | **Weaker, by design:** such a cut is made and undone in this test. The time limit stays. That chance never counts as an overflow is asserted again |
| The huge `INSERT` that must be refused has rows `(1,+1)` | plain rows build no syntax tree | As strict for the parser. The old statement now gets as far as its duplicate key (tried apart). This test no longer covers plain rows |
| The wrong bit in a bundle is now sought in a patch | `PackAndKeep` checks the patch, also for writes that are not chained | Every bit, not one in each byte. **Narrower** by the few bytes of the bundle's frame, which are added after the check |
| `TestAnEditLeansOnWhatItReplaces` wants no chunks when all old ones are absent | one patch for a commit | Follows the design. A new test leaves out each old chunk in turn, and wants some partial result |
| Two tests of a bundle's limits build their items by hand | one patch in a bundle | Same sizes and errors |
| `transfer/chain_test.go` went | a tree replaced the chain | `fanout_test.go` covers a lone replica, hops that cost more and a silent sibling. "The upstream outruns a chain" has no successor, since the shape no longer depends on a rate |
| The siblings' rig, fuzz seeds, the store's fixtures, one planted edit, the couriers' faults | new frames and names | As strict |
| Nine tests of `primary` moved to `room`, `machine` and `promotion` | with their code | Every assertion stays |
| The simulator of consensus, and `TestLossyStorm` | premises and datagrams | Stricter: more faults and checks, and no limit changed |
| `FIND_IN_SET('é', 'e')` left the cases in which MySQL contradicts itself | it is now 0, as in MySQL | `letters_test.go` asserts both answers |

## Planted bugs that new guards hid

Two planted faults were caught only now and then, once other guards bore part of their weight.

| Test | Change |
|---|---|
| `TestShipmentsThatFollowALostOneCrossTheLinkOnce` | Stricter: the edits fill four fifths of the link and not two thirds, and the link is four times as long. The planted fault failed it in 2 of 3 runs before, and in 3 of 3 after |
| The replica that leaves a near relay, alone and without couriers | The tests are unchanged. The planted faults now name those that caught them in 3 of 3 runs. A burst alone no longer brings a region down with only the first |

`TestAnEntryIsNotHeldLongForAShipmentThatCrawls` failed once, and is unchanged. The entry takes up to 380 ms on that link, so a hold of 750 ms
could pass the test's second. The longest hold is now 600 ms.

A second, model-run reading found one thing weaker: no planted fault now fails `TestARegionIsBackSoonAfterABurst` every time. That needs a harder burst.
It also sent a plain `INSERT` of 50 MB to a node with 200 MB, which the memory test no longer does. That was refused, at a peak of 239 MB.

## A second reading of the changes since 49fb151c

A model-run reading, apart from the changes' authors, of every line that an existing test lost.

| Test | Change | Verdict |
|---|---|---|
| `TestAPushIsNotTestedAgainstATablesChecks` | Removed | It asserted a bug: a push with rows that break a check was taken |
| `TestAColumnThatOneCommitOfDoltsDropsAndAddsCountsAsUpdated` | Replaced | It asserted a bug: an old edit went into a new column. The new tests demand a refusal both ways, and that plain writes merge |
| `merges.txt`, the same change of schema on both sides | Rows in place of a refusal | It asserted a listed bug |
| `isolation.txt`, two `UNLOCK TABLES` | Error 1213 in place of success | As strict. In both, a connection of the same program has read past the lock. Every read keeps its answer, and other tests assert that a sound dump unlocks. Unlike MySQL, the unlock now fails there |
| `isolation.txt`, the count of `u` | Three lines later | The old order asserted that a program goes back behind what it has read. The answers are the same |
| `TestVerifyReportsALostChunkOnlyIfItIsNeeded` | Also verifies as a backup | Stricter |
| `origin.set` in `internal/store` | A move to a child is no longer forced | As strict, and nearer to what primaries write |
| The tests of upgrades | Also the data of 49fb151c | Stricter |
| `volatile`, `advice`, `farewell`, `traces`, `disk`, `bucket`, the rigs and the simulated voter | New arguments, names and helpers; switches that old tests leave off | No assertion, limit or seed changed |
| `TestADoltServerThatPushesOnWriteOutlivesCollection` | Such pushes must now change nothing | As strict, for the opposite behaviour: they overwrote confirmed writes, and are refused. A push by hand must still work, and the server must still survive |
| `TestAStoredDocumentHasTheTypesOfItsText` | An expected failure | It asserted a bug. The wrong answer is still pinned |
| `region.write` in the simulator | Can write to several branches | Old tests write to one, as before |
| `TestADiskIsTightWhereAShorterLogWouldHelp` | A new argument, and one more case | Stricter |
| `TestAFullReplicaFreesWhatABranchHadBeforeItWasReplaced`, which is newer than 49fb151c | Its forced case is an expected failure | Weaker, with cause: freeing a forced branch also dropped an amended one. That part of the fix was taken back, and the assertion is kept |
| The first case of [a promotion before the first token](bugs/promotion-before-first-token.md) | It needs a token while a relay is down, which is now refused. `TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted` takes its place | As strict without `--force`: no replica can join unknown to the relay, even on a second try, and a relay that knows objects to its promotion. The test does not promote the absent relay after `token --force`; by reading, the loss is then still possible |

One more change was made along with that reading, and so was not part of it. `TestATimeBesideADateIsOnTodaysDate` expected 09:00 to lie
between two times of a day in 2021. MySQL 9.6 failed that case. It now has MySQL's answer, and two more cases.

So was one to `TestAClientThatPausesInALargeResultShieldsNoOtherStatement`, which failed every time on two cores. It lowered the limit
before the socket was full, so the statement was rightly stopped, freed its rows and left no client to cut. It now first waits for the
server to block. Its workload, limits and assertions are unchanged.

## The first use of an index

`TestWritesSearchTheIndexesThatReadsDo` now reads through each index once before it measures. [The comparison of an index with its rows](bugs/index-compared-by-count.md)
made six first uses read about 630 chunks, where 120 are allowed. That is the cost of that fix. Every write keeps its limit, but the test no longer bounds a first use.

## A first token under a dead relay

`TestEachRareOperation` failed once it drew "join below a dead relay" before any other join. It killed the relay, and then waited for a first token,
which [is now refused in just that case](bugs/promotion-before-first-token.md). The storms now ask with `force`, as the refusal tells an operator to.
Their faults, seeds, limits and checks are unchanged, and a token is given exactly when it was before.

A model-run second reading found both of these changes justified, but neither as strict. No storm now makes a first token the default way, and no
write is the first to use an index. It would be better to force only after the refusal, and to keep a cold run on a table without such a key.

Both were then tightened in that way. The first run with the tighter storm found [a bug](bugs/new-leader-forgets-silent-relay.md).

## From `d7880a28` to `85001238`

A model-run reading, apart from the changes' authors.

| Test | Change | Verdict |
|---|---|---|
| The planted fault "trust a courier" | It also turns off the check of the primaries' signature | Weaker. The reason is true, as that check now stops the false entry. But with only the courier's own check removed, all tests of couriers and siblings pass. That check still guards the bundle, and needs a test |
| `TestAPromotionIsRunAgainAfterAPowerLossAtAnyWrite` | After one failure under the race detector, it waits up to 30 s for readiness before a read that had 5 s | Weaker, and hides no slowdown: that first read takes 3.0 s, as at d7880a28, so a stall of 2 s failed it. The stall was inferred, not shown. No read now meets the voter while it starts. Repeating only a refused read would keep that |
| `TestBackupsInObjectStorage`, the case of rot | A plain test now, with a restore. It wants at least the backup's bytes sent, and no longer exactly those | Stricter on the data. Weaker on the bytes: a second manifest justifies some more, but there is no upper bound |
| `TestVerifyReportsALostChunkOnlyIfItIsNeeded` | Damaged garbage must go from a backup, where it had to stay | As strict. It had asserted a bug. A needed chunk must still stay |
| `TestFollowersSayThatALogWhichWasLostWithTheRelaysIsGone` | Lost entries give 410, with a new setup. The old setup loses only commits, and gives 409 | As strict. The log now survives, and all three nodes must give the one error |
| `TestAFullReplicaMakesRoomForABranchThatWasForcedToOtherData` | This expected failure of the store is gone. Tests of the follower and of a real disk replace it | Stricter. The replica must become whole on a disk that holds one import |
| `TestAVoterBehindTheFloorTakesASnapshot`, `TestReservationsOutlastRestartsASnapshotAndPromotion` | The hold and the history are 1 ms. They collect once the floor is at the head, and demand a snapshot | Stricter. They could pass without one |
| `TestAWipedVoterOnALinkSlowerThanTheWrites…` | 15 s of writes in place of 20 rounds, and an expected failure | Stricter |
| `TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted` | It waits until the relay has data, and gains an expected failure | As strict. The new case needs a relay that can be promoted |
| `TestACutOffVoterIsNotPromotedByAnAccountThatTheClusterCanEnd` | Both orders are forced | As strict. The account must be refused even so, and the bare order has its own test |
| `TestNoSlowCourierIsBorneUntilTheNodeIsStale` | Three cases, with shorter patiences | Stricter |
| `TestReplicasThatAreAllSlowCouriersTakeTheirOwnCopiesInTime` | A plain test now. The limit is 12 s in place of 30, and no read may be refused | Stricter |
| `TestAFloodOverManyBranchesDelaysNoOtherBranch` | A plain test now, with the same limit. It adds 20 branches, an edit and the recovery | Stricter |
| `TestALoneVotersSlowClockPutsNoWriteBeforeAnEarlierTime` | It has a follower, and passes | As strict. The old case stays an expected failure under another name |
| The expected failures of forged entries, a relay's history, `HAVING`, floats, collations, bytes, rare expressions and narrowed times | Plain tests now, with more cases | Stricter. Each old demand is kept |
| `TestAVoterThatCrashesWhileAnotherIsDownWaitsForTheThird`, `TestAClockOrdersOnlyPromotionsThatKnowNothingOfEachOther` | The asserted fault became an expected failure | As strict. The same outcomes fail them. But if the first stops failing, an old disk has probably been trusted |
| `TestANameThatHavingDoesNotKnowIsAnOuterQuerys` | The refused statement has a third table | As strict. The next test demands the old statement's answer |
| The tests of a dotted capital | Two statements left the expected failure, and the `DELETE` gained a `WHERE` | Stricter. It passes without the `WHERE` too |
| `protection.txt` | Under `SERIALIZABLE`, a read `AS OF 'e~1'` clashes if `e` moves. A read by hash commits | Stricter. It had asserted a bug, since that read would then give another value |
| The engine's suite | Foreign keys, `TRUNCATE` and more spatial cases run, with narrower skips and restated errors | Stricter. All 11,877 cases that pass under the old harness still pass, among 12,553. One new skip is of a difference: a cascade round a ring of 15 rows is carried out, where the suite wants an error |
| The same | `SHOW VARIABLES` has `warning_count`, and a JSON column gets `'0'` for `0` | As strict. Both follow MySQL, and the refusal of a bare number has a test |
| `TestWritesSearchTheIndexesThatReadsDo` | It also runs without the warm-up, which now has a limit | Stricter |
| `FuzzDown` | The proof gets the node's challenge | As strict. Its seed still makes the node ready |
| The storms and the checker | A victim is excused for at most 30 s. Handovers are judged. A mirror may pause only after a voter's fault. A token is forced only after a refusal. CI moves clocks | Stricter |
| `TestAVoterTakesACommitFromAnotherIfItsLinkToTheLeaderIsNarrow` | A third case. Only the straggler gets the narrow link | Stricter. The old cases had the same links |
| Tests of retention, distributors, the roster, seeds, backups, loads, history and undo | Cases and steps were added | Stricter |
| Mechanical changes | Stand-in primaries sign their entries. Code and one skip moved into shared functions. Fakes and calls follow new signatures. `spoilText` flips its bit in place | As strict. No seed changed |

After that reading, the test of power losses repeats only a refused read, and that of rot has an upper bound.

## From 99fde85b to 1ec6be20

Another model-run reading, apart from the authors, judged each changed test. No seed changed. The brake's test now has its relay report after each
write, since the relay could fall silent while the writer was braked. All were justified or as strict, but for these.

| Test | Finding | Outcome |
|---|---|---|
| `TestAVoterAnswersAllButLatestReadsWhileStalledDisksHoldAWrite` | It asserted the refusal of a read that the proof does not cover | That read is an expected failure again |
| `TestAFollowersSlowClockPutsNoEarlierEntryInDoubt` | A bound of 1 s became one of a minute | It demands the exact margin |
| The tests of a lock's namesake and of mirrored shapes | They took any error | They demand its number |
| The follower's tests of a forced branch | Three forces became one, and the expected failure looks only once | They force twice, and the expected failure waits 3 s |

## From 1ec6be20 to cc5775d1

A third such reading. No seed or limit was loosened, and all were as strict but for these.

| Test | Finding | Outcome |
|---|---|---|
| `paralleldump_test.go` | Two refusals of a consistent snapshot became successes | Meant: [the refusal was a bug.](bugs/pooled-table-lock-fails-in-outage.md) The dump that can now be torn is an expected failure |
| `forgery_test.go` | The leaf is stopped while the entries are made | Justified. The old form failed 4 of 210 runs at 1ec6be20, and the new one none |
| `foldeddoubts_test.go` | It asserted an open bug's outcome | An expected failure, but for the revert of a revert |
| `races_test.go` and `migratedalike.txt` | Each lost a case | They have them again |

## Since 55d2a0c8

| Test | Change | Why it is as strict |
|---|---|---|
| `TestARollingRestartBehindTheExampleBalancerLosesNoConnection` | Checks every 1 s and a notice of 10 s, [not 200 ms and 2 s](bugs/balancer-test-drops-busy-node.md) | The ratio and the assertions are the same |
| `TestPiecesOfTwoJournalsAreNotJoined` | It [holds back only the second piece](tests-that-fail-now-and-then.md) | The journal is still replaced between the first piece and the second. The third has only padding in either journal |
| `TestPathsThatShareAnUplinkDoNotOverflowIt` | The paths [begin a microsecond apart](tests-that-fail-now-and-then.md) | The limits are the same. It tries one order of the packets. One that misses the limit is [an expected failure](bugs/path-keeps-small-share-of-uplink.md) |
| The planted bug "ignore a protection" | It is planted [in both layers](bugs/planted-protection-is-caught-by-chance.md) | It asks what it did before the second layer came. The storms race eight deletes with each protection, and not one |

A model-run reading, apart from the authors, judged each change up to 6533e783. No seed or limit of an assertion was loosened.

| Test | Change | Verdict |
|---|---|---|
| `TestPathsThatShareAnUplinkDoNotOverflowIt` | The paths begin a microsecond apart, in one order | **Weaker, and the test was not wrong.** With the same gap and seeded orders, 2 of 53 seeds miss the limit of 289 ms every time, at 290 and 299 ms. That hid the product's unequal shares, which cost only time. One such order is now an expected failure, `TestPathsThatShareAnUplinkFillItInAnyOrder` |
| The planted bug "ignore a protection" | It is planted in both layers | Justified, but easier to catch: it no longer shows that a storm catches the race. It hides no fault, and two tests in `internal/model/access` fail if only the later layer is removed |
| The storms' protections | Eight deletes race with each, and not one | Stricter. Each delete is judged as the one was. A round needs eight branches first, so a fault can end it sooner |
| `TestARollingRestartBehindTheExampleBalancerLosesNoConnection` | Checks every 1 s and a notice of 10 s, not 200 ms and 2 s | Justified. The test had also cut the check's timeout to 200 ms, which nothing promises. Still no statement may fail. As before, the notice is ten checks long, and the default is seven |
| `TestPiecesOfTwoJournalsAreNotJoined` | It holds back only the second piece | Justified, as the test blocked itself, and as strict. But both forms pass 20 of 20 runs with the comparison of the pieces' overlap removed. `TestADownloadEndsAtAPieceOfAnotherVersion` now tests that |
| `TestAnUnmarkedRevertIsDoubtedOnlyIfItMayBeDolts` | It lost the revert of a revert | That case still passed, so nothing was hidden. It has it again |
| `TestAnUnmarkedRevertOfTwoDropsGivesTheFirstColumnNoEditOfTheSecond` | An expected failure became an assertion, with three more histories | Stricter |
| `TestTheDoubtOfASlowClockOutlastsARestartWhileItsFollowerIsSilent` | An expected failure became an assertion, over two restarts | Stricter |
| `TestAnUndoOfOneUserListsWhatMayBeACopyOfACommitThatAPromotionGaveUp` | A later commit must now be listed, and an earlier one must not | Justified. It had asserted the bug, and the list is still exact |
| `TestAnOnlyPrimaryServesWhileNobodyNeedsItsDamagedEntry` | It also runs with a relay, and waits for that before the stop | Stricter. Alone, there is nobody to wait for |
| `TestAnArchiveThatMayNotDialTheRelaysGetsTheirHistoryThroughThePrimary` | It also runs behind a firewall | Stricter. The old case is unchanged |
| `TestTheRarestSpellingsAreMySQLs` | Three more expected failures, and an index on its table | As strict. Each names its wrong answer |
| `migratedalike.txt` and `TestValuesFollowTheirColumnsThroughAnyMigration` | Four more scripts, and two more migrations | Stricter |
| `TestARelayThatIsBehindTheStartOfAVotersLogMustBeAskedAgain` | New since 55d2a0c8, and then reversed: the relay says "not yet", and not that it has nothing | Justified. It had asserted a fix that lost history and was undone. The bug that returned is an expected failure |
| `TestADumpToolThatCannotListTheTablesFailsWhereItLooks` | New since 55d2a0c8, and then given two more statements | Stricter |
| Fixtures in `donors_test.go`, `salvage_test.go`, `identity_test.go`, `mergehistory_test.go`, `protocol_test.go`, `undo_test.go`, `choose_test.go`, `foldeddoubts_test.go` and `limits_test.go` | Split or widened for new tests | As strict. The old tests do what they did |

Another such reading found the lines that `lossy_test.go`, `promotion_test.go`, `available_test.go` and `damage_test.go` have lost since 49fb151c as
strict, and so too the pause between the two sides of a scripted merge.

## Since 62e3f35c

Model-run readings, each apart from the author of the change, judged these. "Demanded" means that the product's rule changed, and the test asserts the new one exactly.

| Tests | Change | Verdict |
|---|---|---|
| `merges.txt`, "one side changes the schema"; `TestACopyIsFoundAmongRenamesThatAreStoredAsRoutine` | A value in a lost column, or behind an inexact copy, clashes | Demanded by [the last rule of merges](the-last-rule-of-merges.md). The same rows are still asserted |
| `TestAColumnThatBothSidesHaveAlikeTakesEdits` | A copy that has only NULLs clashes | It goes beyond that rule, but only adds a clash |
| Six expected failures of merges | Three are assertions. Three assert the clash, and every row with `--column` | Stricter; demanded |
| `TestAReadLockTakesNoOtherProgramBack`, `TestUnlockingFailsIfAWorkerHasReadPastTheLock`, `TestAReadLockTakesNoNamesakeOfItsProgramBack`, three scripts of `isolation.txt` | A read past a lock is refused by account, and at once | Demanded. Each new answer is an exact error |
| `TestKillReturnsOnlyOnceTheConnectionHoldsNothing` | The holder's read is refused | **Weaker at first:** only a comment said that a second view was left. It asserts that again |
| `TestAWorkerThatHasReadPastALockIsToldIfTheHolderDisconnects` | Replaced | **Weaker at first:** it had lost the late worker of the lock's own program. It has that again |
| `lockwatch_test.go`; two expected failures of dumps on other nodes | Deleted | The flag and its race are gone. The two asserted only their stand-in, and no test pins those cases now |
| `TestTheRarestUsesOfDateAndTimeParametersAreMySQLs` | One row is refused | **Weaker at first:** it passed on any error. It demands 1235, and an unchanged table |
| `TestKindsAreComparedAsInMySQL`, `TestTheRarestSpellingsAreMySQLs`, and five expected failures that lose nothing | They pin the documented answer | Demanded, and exact |
| Calls of `promote --yes` | They add `--all-named` | Demanded. Each refusal stays. Where an only voter is promoted the flag is not needed, which only `vouching_test.go` shows now |
| `TestTheFirstTokenWaitsForEveryNodeThatCouldBePromoted`, `makeFirstToken` | The wait is gone | Both relays must still be refused, and the storms make their first token under faults |
| `TestADeleteOnWriteIsToldFromOneByHand` and its neighbours | A doubtful delete is refused | Demanded. They check that the branch stays, and that a second run deletes it |
| The fake clocks of `primary` and `clocks`; `TestAReadGoesOnAfterEachStallAndEndsIfNothingComes` | New types and signatures | As strict |
| The 161 tests in simulated time, and the planted bugs that they must catch | They run [in one order](one-verdict-for-one-commit.md) | No assertion, seed or workload changed. A planted bug's process has 30 minutes and not 10, since its seeds share one core. The race detector and `make soak` still run them unordered |
| `merges.txt`, "both sides make the same change of schema" | It asserts the clash | Demanded, but **weaker at first:** the two sides had become nearly equal. A new case has different edits across an equal drop |
| `merges.txt`, "unique keys" | Our side has three more rows, so that the error names the same row with the thresholds lowered | As strict |
| `TestAWrongBitInABundlesFrameGivesNoChunks`; `TestWritesThatWaitAreNotAllKeptUnpacked` | It flips the frames of all items; its patch is short, since a long one is no longer unpacked ahead | Stricter; the same bytes and ratio |
| `TestABundleCannotSwellPastItsLimit`, `FuzzUnpack`, `TestAPatchCannotSwellPastItsBudget` | They follow the limits, which rose from 20 to 49 MiB of chunks, and from 32 to 80 of bases | Looser, by [that design](what-fits-in-a-record.md). The higher limit also holds for parts of shipments, which need only the lower |
| `TestPathsThatShareAnUplinkFillItInAnyOrder` | Its old order now passes, and is a plain test. Another is the expected failure | Stricter |
| The store's model, the followers' rig, two planted bugs and other fixtures of the core | They follow moved code, or add a mode | As strict |
| The two `TestAColumnThatBothSidesAddedAgain` tests; `merges.txt`, "one side changes the schema" | They assert a clash, and then the same rows with `--column`; the deleted row has NULL, and a new step deletes one with a value | Demanded, if the rule covers the value of a deleted row. Without that, a delete beats an edit to NULL |
| `merges.txt`, "both sides drop the same column and gain none" | It copied the dropped column into an older one, which clashes since the rule covers backfills | Demanded. It asserts that clash, and a case with ordinary edits asserts the merge |
| `TestUnrelatedCommitsAreReadOnceAtMost`, `TestTheLeaderChecksATransactionThatItHasFarOvertaken` | They run without summaries | As strict: they test the fallback, at the same limits |
| `TestBadFlagsAreNamed`; the changesets of `TestOrdinaryDatabasesDoTheSameWork` | `--replicas 0` has another message; they are a test of their own, with PostGIS | As strict. It skips without PostGIS, as it did without PostgreSQL |
| The volumes of `test/faults` | They attach their loop device by `losetup` | As strict. No assertion changed. `mount -o loop` asks every loop device of the machine, and one that was stuck hung all tests of power loss |
| `TestARelayIsBackOnItsShortCutSoonAfterAnyTrouble`, which is new | Its loss begins after the relay has joined; it lost a replica | The first is fair, since TCP never loses a request whole. **The second shrank the workload around [a real shortfall](bugs/pause-outlasts-its-trouble.md),** which is a known issue |
| `TestAnOvertakenMergeEndsAsOneThatBeganLater`, `TestAMergeWhoseSourceHasMovedStillBuildsOnACommitUnderWay`, `TestAMergeSendsNoRowOfEitherParentAgain` | A merge may have [its source as it read it](merging-a-moving-source.md) | Demanded, with the same seeds and exact comparisons. The first moves its source only forwards; a new test has the rewrites. No checker's rule changed |
| `catchUp`, for the tests of summaries | It waits for the summarizer, and not for the log's reader | It failed on busy cores once those were two. No limit changed |
| The crew's test of a thread's cores; the store's `tinyLimits`; the fixtures of patches | They follow the new crew, use many lanes, and pass lineages on | As strict. A new test packs each change with and without lineages |
| The plan of a spatial `OR`; the scanner's fuzz test; the log's test of dates | It must use the index; it knows lists and comments; it sets committers' dates | As strict or stricter |
| `publishing.txt`, against that of 81774e5b | It compares only the start of messages | Weaker there. `TestAPartnerReachesOnlyPublications` holds the whole default message |
| The planted bug of no far couriers | It edits the line where that choice now is | The same three tests must catch it |
| The tests of `primary`, [moved into simulated time](simulating-the-real-primaries.md) | Their clock and network. One sleeps 1 µs, one lost a subtest's wrapper, and three keep the real clock | As strict. The 262 tests are the same, coverage went from 84.5 to 84.3%, and three planted bugs failed the same tests before and after |
| The test of an abstention; `TestARelayThatIsWalledOffFromTheVotersOnlyKnocks`; two of couriers and windows | The first went with its type. The second bounds the dials over 30 s, where it wanted one at one moment | As strict. The test of recovery gained a case that the old rule fails |
| `TestReplicasWithNarrowLinksToEachOtherTakeTheirOwnCopies`, which is new | Before it landed, its bound of 3.5 s on the worst lag failed in one order of six, and became one of 2 s on the median | It fails without its fix. The worst lag, of up to 5 s, is not bounded |
| The stacks' pattern in `secondrun_test.go` | It names the function in which a lock's wait now is | As strict |
| The simulator's last checks | They wait for frames that a lag still holds, and for the 71 s that a node keeps a shipment of a history which never comes | They had come too early, in two seeds. A leak still fails |
| The simulator's `checkRead`, beside real voters | A voter that is behind excuses a missing chunk | **Weaker at first:** it excused one below the floor too. It no longer does |
| `TestShipmentsThatFollowALostOneCrossTheLinkOnce` | It also runs with a relay that has a longer log | [Sharing a copy after a short log](a-copy-in-volumes.md) took its new relay off the path that it is about, and its planted bug went unnoticed in 12 orders of 12. That is caught in 10 of 10 again. Judged by its author alone, but the old case stays |
| Three tests of the first search of an index; three stand-ins for Dolt | Their tables have no seal | As strict, with the same limits |
| `TestEveryPrefixOfAHistoryIsWhole` | It knows a fourth kind of piece, and also finds the edge by asking | As strict |
| `TestHugePagesTakeNoMemoryAndEndNearTheLimit`, which is new | It is left out under the race detector, whose shadow of 2 GiB of untouched heap is 4 GiB of resident memory | It runs unchanged in the ordinary runtime |
| `compat/mergemodel_test.go`, the model | It merges each column three-way, where it demanded a clash | As strict on cells. But its statements now name their columns, so a column too many went unnoticed. It counts them again; 600 seeds pass |
| The same, and `migrationmodel_test.go` | An error is an answer that begins with "error" | As strict: the rows are still compared. 3,600 seeds passed, so the one failure stays unexplained, though a hash is a likely cause |
| `compat/mergepairings_test.go` | One refusal has another reason | As strict: it is still refused, and a new case keeps the old reason |
| `table/merge/respelt_test.go` | An edit beside a rename merges | As strict: it demands the exact root, and a drop still clashes |
| `table/testdata/merges.txt`, `server/testdata/previews.txt` | Two new columns merge, so the clash is of one name with two types. A misfit names its row | As strict, with more cases |
| `server/testdata/finishing.txt` | `--ours` keeps the other side's edit of another column | As strict: every cell is still stated |
| `primary/promote_test.go` | Setup moved into a helper | The same steps and assertions |
| `TestASlowDiskAtTheLeaderDelaysNoWrite` | Its expected failure is a plain assertion, and it also runs with syncs of 3 s | Stricter: the same load and the same 100 ms |
| `TestAVoterWithASlowDiskCatchesUpWithManyWrites` | Its expected failure, for syncs of 2.5 s, is a plain assertion | Stricter: two seeds for one, and the narrow link too. The other cases are unchanged |
| The simulator's real voters | A pause counts as the voter's own delay, so a starved leader hands over | No check changed. The simulator feeds that meter itself, so it does not test the measuring, and a starved voter leads for less of a run |
| The Raft simulation, `TestOnlyALinkThatCarriesNothingCountsAsCut` | A field has moved; a new scenario has slow disks | As strict. Other scenarios get no milestones, as before |
| Two tests of damaged voters in `internal/primary/room` | Their voters say that what they have applied is in their Raft logs | As strict: the same checks and seeds, and a new test has a log that lags |
| `TestACursorSkipsToWhereASeekWouldPutIt` | Compared `Cursor.Slot`, which went with the sieve. Now compares validity and key, and still the ordinal | As strict. In one tree the ordinal fixes the leaf and the place in it; validity and key are checked in addition |
| `TestAnyDamageToAnAnswerIsCaught` | A tenth of its 1,000 queries are windows, in place of points | As strict. The same assertions, on one more kind; points fall from about 400 to 300 |
| `TestAReaderOfAnOpeningMakesLittleBesideItsPath` | Follows the new signatures of `Open` and `Get` | As strict. No assertion or limit changed |
| `FuzzOpen` | Two more arguments and two more seeds | As strict. Both old seeds and the assertion stay. A kept script is not run there |
| The store's crash model and its origin | A mode for scripts | As strict. Without that mode it draws the same random numbers and takes the same steps |
| The follower's rig | `openStoreWith` takes a format | As strict. Its old callers get the same store |
| `TestForegoneRowsAreWrittenAndProtectedAsOthersAre`, which is new | 48 seeds in place of 60, with longer runs of keys and a larger table; it compares the count of rows too | As strict: more rows in all, and runs long enough for whole parts |
| The run with low thresholds | It also cuts the smallest merges into parts | Stricter. It makes up for `TestAMergeGivesTheTreeOfBothEditsOrFindsTheirOverlap`, whose text is the same but which by its author's count has seams in 94 merges, not 140 |
| `TestRecipesWriteAsPlansDo` | Its text is the same, but its `REPLACE ... ON DUPLICATE KEY UPDATE` now fail on both sides | As strict on valid SQL: 1,146 of 1,824 statements succeed. Judged by the author of that refusal |
| `TestNoSlowCourierIsBorneUntilTheNodeIsStale`, "the node itself is slow" | It is given an own delay of 5 s, where it spent its time applying | The patiences are the same. A little weaker: it is handed the figure, so it no longer shows that a busy node notices that. `TestToBeBehindIsOwnDelayOnlyWithoutRest` covers the rule, and nothing the whole path |
| That test and `TestACourierHasTimeForTheQueueOnTheRegionsLink` | They call `siblings.leavesCourier` | As strict |
| `TestProblemsComeFirstAndAlikeReplicasAreSummedUp` | A line and three columns more | Stricter: all old cells are still compared |
| `TestTheDashboardInABrowser`, `TestAJoiningReplicaIsNotTheWorstLag` | New words, and the fixture completes the lag as the leader does | As strict |
| `TestTheTablesOfContentsListEachPageOnce` | It reads `docs/README.md` | **Weaker at first:** its pattern skipped a page in `docs/` whose name starts with a capital or a digit. It takes every page again |
| The plants `leavesHome`, `noCouriers` and `attached` | They follow moved code | The same bugs. `attached` also turns off the detaching for a return |
| The simulator's starved nodes finish a handshake, and its nodes are told of their pauses | For the new tests | Paused nodes hang as before. Storms now also run the rule for slow nodes |
| `twoWays`, the fixture of the tests of slow upstreams | It has a round trip to the second upstream | As strict: that is zero in the older tests |
| The run with low thresholds, for parts | A seam was made to cost 1 and not 2. `TestScatteredWritesAreLinear` then counted 5,575 chunks against 5,412, where the product writes 5,064. Only a part's least size is lowered now | As strict as at da4e7e51: edits split from 32, as then, and merges from 8 leaves, where it was 12 |
| `mergeeveryday_test.go`, "edited since" | It expects a refusal, where it expected the default | As strict, for a narrower promise |
| `cells.txt`, the preview of a unique key, which is new | It accepts either of the two rows | A little looser. It still demands exactly one row, its side and its reason |
| The race detector's runtime; a stopped copy's error | The runtime's timers are mended, and the copy returns the stop | As strict: no assertion changed |
| The simulator's `check`, `churn`, `client`, `converge`, `faults`, `primary`, `topology`, `truth` and `world` | They serve the stand-in and the real voters alike | As strict. Beside the stand-in a seed draws the same faults in the same order. Only real voters' links are free of the bound on quiet messages, and only their refs of other databases are left out |
| `sim/replay_test.go`, `planted/replay_test.go`, `planted_test.go`, `faults/clock_test.go` | Their builds moved to `test/harness`, with `TestTheOrderedRuntimeFitsThisGo` | Stricter: a replay compares traces, not counts. Every planted bug stays with the same tests, and five are new. The clock's edit is the same |
| `operations/promotion_test.go`, `heirs_test.go`, `unlisted_test.go`, `faults/joining_test.go` | `--all-named`, and no wait for the first token, as above | Demanded. Two expected failures are now exact refusals |
| The checker's workloads | They pick a writer, not a voter | As strict. Without `Accepting` that is a voter, by the same random numbers |
| The tests of `sql/table`; three of `vcs`; `interruptions_test.go` | They follow the split into `merge`, `write` and others, on the fixture in `tabletest` | As strict: compared word by word, only names differ. `merge` and `write` run in `test-busy` and `test-thresholds`, as `table` does. No test left `sql/engine` |
| The 20 names of tests that are gone | 17 are renamed or replaced, or cases of other tests. The other three are `lockwatch_test.go` and the two of dumps above | Sound: no successor accepts more than the documented answer. The two cases that left `TestTheRarestSpellingsAreMySQLs` are mended, in `rarecomparisons_test.go` |
| `httpapi/cause_test.go`; the Raft log's test of power losses; the store's model | A new field; a shared body; a mode that erases | As strict. The old tests draw and assert the same |
| `server/testdata/keyless.txt` | Two tables list `UNIQUE KEY (fid)` after their columns, since on the column it would now be the primary key | As strict. They still have no primary key, and no result changed |
| `TestAFullPassErasesWhatWasDeleted` | Its expected failure searched for a text. It asks for an erasure, as `gc --full` does, and accounts for every byte of every pack | Stricter for packs and the log. The search of every file is now `TestAFullCollectionErasesDeletedRowsFromEveryFile` |
| `TestAnEmptyVoterPassesOnTheReadsOfFollowers` | It empties the caches' files, where it removed them | Stricter: a removed file was still open, so the relay could answer from it |
| Three expected failures: of a squash's passing column, a unique prefix, and many given-up values | They are assertions | Stricter: each old case is among more. `TestASquashNamesOnlyADropThatStillCounts` has one more line in an exact message |
| `TestAFalseSealHidesNoRow` | Its expected failure asked a reader for the row. It demands that the table is refused on arrival | Another claim. A reader still believes a false seal that is already stored, or that a mirror brings, which `TestAFalseSealThatWasNeverVettedHidesNoRow` pins |
| `publishing.txt`, `server/seal_test.go`, `operations/publish_test.go` | Calls that make a branch add `--all` | Demanded. Each refusal stays, and has the flag too, so that its absence is not the cause |
| `gc --full` in `operations`: `archive`, `feedrows`, `heirs`, `lastcopy`, `oldcommits`, `undo`, `watch` | They asked for exit code 0, which then meant any pass that ended. `collectFully` asks for a pass that ended, no file without room, and a code that agrees with the files in use | As strict, and it checks the counts. A failed pass prints no JSON, so it still fails. As before, a file in use may keep what a test wants collected |
| `TestHugePagesTakeNoMemoryAndEndNearTheLimit` | Its child runs with `GODEBUG=gctrace=1`, from a shared helper | Stricter: the assertions are the same, and collections end slowly, which shows the race that failed it |
| `TestAVoterThatCannotWriteGivesBackWhatTheLeaderKeepsForIt` | It shares its body with the test of a hanging disk | As strict: the same fault, steps and assertion. Its reader then moved the setup into `lend`, word for word, which the author of the first change then read |
| `TestTheBenchmarksExamplesParse` | It reads `docs/benchmark.md` and `journal/the-benchmark-in-full.md` | As strict: all three examples of `docs/performance.md` moved there, and none is left behind |

## Since 790b9cba

A model-run reading by someone other than the author of each change checked these, and every other test that lost or changed a line.
A merge [no longer guesses](merges-cross-known-steps.md), so a test that demanded a guess may demand the refusal, and the same rows with `--column`.

| Tests | Change | Verdict |
|---|---|---|
| Merges in `compat`; `foldeddoubts`, `oldrebuilds` and `mergehistory` in `server`; `cells.txt`, `mergeidentity.txt`, `publishing.txt`, `revivals.txt` | They demand the refusal, and the rows with the flag | Demanded, and as strict, but for the rows below. Three expected failures are assertions |
| `TestEditsMergeAcrossRandomMigrationsThatKeepAllValues` | It answers a clash with flags, for copied columns only | Demanded. The seeds and the model's rows are the same |
| `TestANewRowLosesNoValueToAnUnmarkedRevertOfARangeThatEndsInARevert`, `TestAStatedPairingOutranksTheGuess` | A case of each is refused | **Weaker at first:** they had lost their rows. They demand them with the flag |
| `TestAColumnThatWasCopiedAsideAndCopiedAgainClashes` | Its new row had `NULL` for a value | **Weaker at first.** It has the old row too, and demands its values with the flags |
| `mergeidentity.txt`, "another type"; `TestAColumnThatARenamedRevertOfARebuildRestoresLosesNoValue` | Another clash comes first | **Weaker at first:** one no longer reached the clash of types, and one took any refusal. The first reaches it with the flag, and the second names its column |
| `TestNoValueIsLostToABackfillOfAnOlderColumnInAnyHistory` | Two cases were removed: a new row with `NULL` in the dropped column, and a dropped formula | **A weaker rule,** since the search for backfills is gone: they clashed, and now merge without the other side's `UPDATE`. `TestARowWithNoWrittenValueInADroppedColumnMergesAsItWasWritten` has them again, with every cell |
| `TestAnUnmarkedRevertIsDoubtedOnlyIfItMayBeDolts`, `TestARevertOfAnEarlierReleasesRevertOfAReloadLosesNoValue` | History decides, not a message, so a case of each merges that clashed | Sound. Both demand the rows; the first did not at first |
| `merges.txt`, and three other clashes | Other words; one names the row that was copied | As strict |
| `TestATransactionOutlastsACollectedCommit` | Its first case demands error 1213, not a commit | The test was wrong. At 790b9cba it also passes if the collected commit changed the transaction's own row, against [a promise](../docs/promises.md). Its other two cases now add little |
| `TestAnOnlyVoterKeepsItsDamagedDataThoughItHasALearner` | It demands that the learner joins and has all rows, not an exit. Its second half is a test of its own | Demanded. Both still demand that nothing is set aside |
| The tests that lower the memory limit, in `server` and `uplink` | Each runs in a process of its own, and measures after two collections | As strict: the same amounts and assertions. A child that fails or skips fails its test |
| Three tests of huge pages and of the heap's runway | Deleted | [Their code is gone](bugs/mapped-heap-meets-data-limit.md) |
| The simulator's real voters | A hung disk is one more fault | No assertion changed, but a seed draws other faults than before |
| `rivals`, `turn`, `traces`, `lookalikes`, `usage` and `room/watch`; the rigs of `primary` and `uplink` | They follow new names, signatures and fields | As strict: only the setup changed |
| `TestASummarizerSleepsUntilItsOwnBranchMoves` | It lets the summarizers join before it commits | As strict: its sleep ended at the same simulated instant as their timers. The exact counts stay |
| `TestAUniqueIndexWithoutItsNullsIsTakenAndMadeAgain`, which is new | Its table has no seal, as one that Dolt wrote | The same assertions |
