# Foregone rows

**Problem.** The slowest 1% of [real edits](where-the-time-goes.md#on-one-machine) spent 28 ms in their statements and 14 in `COMMIT`. The statements took as long on 32 cores as on four,
and [nobody knew why](trees-built-ahead.md#the-statements).

## Where the time went

The main benchmark ran on a quiet machine with 32 cores (AMD EPYC), at 40 changesets a second for 15 s. Stamps that are not in the code timed the session's goroutine. Cells are means in ms, one for each run, over
the 14 edits of 1,000 rows or more. Those have 2,944 rows in nine long statements and four short ones, and make 636 chunks.

| | Before | With foregone rows | The roofline |
|---|--:|--:|--:|
| Waiting for the client, and answering it | 4.8, 5.1 | 4.5, 4.6 | 0.5 |
| Reading and scanning long statements | 2.6, 2.8 | 2.0, 2.2 | 0.2 |
| Waking sketchers, sketching, and waiting for them | 4.5, 5.4 | 5.2, 5.7 | 1.0 |
| Taking the rows | 5.2, 5.7 | 2.7, 2.6 | 0.1 |
| Sorting their edits | 1.1, 1.1 | 0.5, 0.5 | 0 |
| `COMMIT`: listing the keys and the reads | 1.4, 1.1 | 0.2, 0.2 | 0 |
| Trees | 1.4, 1.4 | 1.7, 1.5 | 0.5 |
| Packing | 5.2, 6.2 | 5.7, 5.7 | 1.3 |
| Raft | 1.8, 2.3 | 1.9, 1.9 | 1.0 |
| **From `BEGIN` until confirmed,** with all the rest | 32.5, 36.3 | 29.3, 29.5 | 5 |

The columns are from two such machines. The second also had the second and third of the trials that did not pay, and did not yet take whole parts. The roofline spreads the measured CPU of sketching (12 ms) over twelve cores, and that of trees and packing over twenty. It scans at 1 GB/s, and allows 40 µs for a round trip on loopback.

**A fifth of the statements' time is not the server's:** each answer and the next statement take 0.35 ms to cross between two sleeping processes. The rest has no peak. It is some twenty steps of 0.1 to 0.4 ms
for each statement, each of which begins on a core with cold caches.

## The design

The statement used to take each row through all its steps, with the [sketch](sketches-on-idle-cores.md)'s results in hand. That cost 1.3 µs for a new row and 3 for an upsert, mostly in fetching a dozen small objects from another core.

A row's write is **foregone** if it depends only on the row that is stored under its key. Its sketcher then writes the edits of all indexes into a few flat lists, and uses the sketch's memory again for the next row.

- The statement searches its own edits for the key. If the stored row is not the one that was sighted, it begins that row anew from the text. So keys that come twice need no code.
- If the keys of all 16 rows of a part rise, and follow the statement's earlier ones, it takes the part as a whole, and looks only at the last row.
- Edits are not copied into a batch, nor sorted, until somebody reads them. That is mostly the [build ahead](trees-built-ahead.md), after the client has its answer.
- Checks, foreign keys, generated keys, new entries of unique indexes, keys that may have twins, and rows that stay as they were are not foregone. They are sketched as before.

An upsert's read of a row that it then changes is no longer listed among the reads that another's lock may expose. The edit clashes with any change of that row anyway. And a big transaction's keys are listed while its trees are built.

This is near the second writer that was once refused. It differs in that it decides nothing: whatever could be refused, warned of or counted otherwise stays with the one writer.
`TestForegoneRowsAreWrittenAndProtectedAsOthersAre` compares the two ways, with their footprints and locks. It found my one fault: a row that the transaction had added left without protecting its unique value.

The run with low thresholds found a second. The parser accepts `REPLACE` with `ON DUPLICATE KEY UPDATE`, which the statement took for an upsert and its sketchers for a `REPLACE`. It is now refused, as in MySQL.
An independent, model-run test then compared some 4,400 long writes with MySQL's. No row and no count of rows differed, but an answer counted at most 1,024 warnings, which is mended too.

## What each change gained

| Change | Its stage, in ms for such an edit |
|---|---|
| Foregone rows | taking the rows, 6.2 with them switched off, and 2.6 to 2.8 with them. Sketching rose from 4.3 to 5.2 or more, since the sketchers now write the edits |
| Whole parts, on a third machine | taking the rows, from 3.1 and 2.8 to 1.5 and 1.4. What is left is upserts, whose keys do not rise |
| Sorting after the answer | from 1.1 to 0.5. What is left merges runs that no build has taken |
| Keys are listed beside the trees; an upsert's reads are not listed | from 0.6 to nothing; from 0.6 to 0.2 |
| A statement is tested for ASCII by words, and read into one buffer | from 0.6 to 0.2; from 1.0 to 0.7. Two short cuts in the scanner gained nothing that shows |

Parts are no longer pooled, a statement fetches each part's memory at once, and a helper gets its own sketcher back. Those came together with whole parts, and **no gain of theirs shows.** Sketching took 6.1 to 6.7 ms on
that machine, and I cannot tell whether the machine or the fresh memory made it slower.

`BenchmarkEdits` writes 1,000 scattered rows, or upserts 3,000, and rolls back. These are three alternating runs on four cores of a busy machine, in ms.

| | Before | After | With no trees built ahead: before | After |
|---|---|---|---|---|
| `INSERT` | 5.2, 5.6, 5.5 | 6.0, 4.5, 7.9 | 6.6, 6.6, 6.0 | 4.8, 5.4, 5.5 |
| Upsert | 33, 35, 37 | 30, 27, 30 | | |
| `UPDATE` | 9.5, 9.5, 10.8 | 9.1, 9.2, 11.9 | 8.8, 7.2, 8.2 | 5.7, 6.3, 5.8 |
| `DELETE` | 3.9, 4.2, 5.0 | **5.8, 5.2, 7.7** | 4.6, 4.2, 4.5 | 3.3, 3.8, 3.7 |

So a `DELETE` that is rolled back at once got slower, and only where trees are built ahead. I suppose that builds now begin more often, since no helper is still sorting, and `ROLLBACK` waits for them to stop. That was not traced.

## All of it together

Three alternating runs of the main benchmark on 32 cores, with 05d50fd5 against that commit and these changes. Cells are ms.

| | Before | After |
|---|---|---|
| **p99 to the last replica** | 85.3, 87.5, 87.6 | **84.3, 83.7, 82.6** |
| Median | 53.0, 53.7, 52.7 | 53.0, 53.0, 53.2 |
| p99 until all rows are read back | 92, 95, 95 | 103, 93, 96 |
| Edits of 1,000 rows or more: statements | 19.7, 21.8, 20.6 | 16.8, 16.5, 16.4 |
| Their `COMMIT` | 10.4, 11.1, 10.9 | 10.1, 10.0, 10.2 |
| Edits of up to ten rows, until confirmed: about the median | 4.6, 4.9, 4.5 | 4.5, 4.5, 4.7 |

## What did not pay

One to four runs each, of the same load.

| Trial | Result |
|---|---|
| The crew's hands spin for 1 ms after each job, in all nodes (not committed) | 41 ms in place of 33 to 36, and nearly twice the origin's CPU |
| The session polls its socket for 0.4 ms after a long statement ("Stay awake for the statement that follows a long one in a transaction") | the wait for the client was 3.6 to 4.9 ms, against 3.5 to 4.2. A first trial, which polled after every statement, had shown 2.7 once |
| The store's deltas are made while the patch is compressed ("Make a big patch's deltas while it is compressed") | scripts and frames took 3.4 to 4.4 ms, against 3.3 to 4.8 |
| 17 sketchers in place of 11 | their stage took 5.2 and 6.2 ms, against 5.2 and 5.7 |
| Trees are built ahead from 60 rows, not 200 | 29.1 ms in all, against 29.3 and 29.5 |
| No trees are built ahead | 34.4 in all, against 32.5 and 36.3: trees took 2 ms more, and sorting 1.2 |
| The sketchers are woken while the statement is scanned ("Wake the sketchers while a long statement is scanned") | their stage took 5.6 and 7.7 ms, against 6.2 and 6.7, and waking them 0.3 more |
| Frames of 16 kB | compressing took 1.1 and 1.2 ms, against 1.2 to 1.4, for 2% more bytes |

## The distance left

**An edit of 3,000 rows is confirmed about 4 ms sooner, of 33. A p99 of 65 ms would need it 23 sooner.** I had expected to halve the statements by removing the largest part. But helpers that start cold take 6 ms for work whose
roofline is 1, whether they are more, or awake already. The same holds for the packer's walk and scripts. So sharing these stages more finely is used up. What is left is to overlap them: to pack and
[send ahead](trees-built-ahead.md#sending-ahead) what earlier statements have built. That would take up to 5 ms of packing and 5 of the link from such an edit, and was not built.
