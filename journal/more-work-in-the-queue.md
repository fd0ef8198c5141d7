# Merges, second runs and changesets in a branch's queue

[The queue](one-queue-for-a-branch.md) took only small transactions, and only their first run. All else held the branch: it waited for the
commits under way, asked a majority for the latest position, did its work, and waited for its own round. With voters 80 ms apart, that made
4 updates of one row a second, and a write to another row waited 3 to 8 s.

Figures are rough: runs of 4 to 10 s on three cores of a busy machine, which all nodes and 32 clients shared. Where other changes came between two
builds, it says so.

## Merges

| Option | |
|---|---|
| Merge again in the turn | It is exact, but others wait for all of a large merge, and the leader would need the settings of another voter's session |
| Replay the step from our head to the merged tables, as a transaction | It is cheap, can be sent to the leader, and lets a large merge catch up. But it can be wrong |

The replay is wrong where the merge did nothing. If both sides set a value to 1, the step lacks that row. If our branch then sets it back
to 0, a new merge gives 1, and the replay leaves 0. So a merge now says whether it is *replayable*: theirs changed only rows of keyed tables, and none that
ours changed. Then the step has all that theirs did, and any later change to those rows clashes. In its turn the merge also checks that its bases are the
same and that no [landmark](landmarks.md) with traces has come between. If anything is amiss it is made anew, and holds the turn as before.
`TestAnOvertakenMergeEndsAsOneThatBeganLater` holds the two ways equal.

A merge [also demands that its source stays](writers-on-one-branch.md#sources-that-move). With a busy source it ran three times: once freely, once holding
the source, and once holding both. Now the second run queues. That takes two turns out of order, so it lets go of the source after a second.

## Second runs

A statement that clashed now runs again in its turn, on the commit before it, which need not have landed. Its own commit can land only after that one.
But an error, or "0 rows", is an answer too, so those wait for the earlier commit, and the statement runs a third time if it fails. A run that read any other
ref does too, since the two together may be the state of no position.

A voter that does not lead has neither the leader's commits under way, nor the leader its session.

| Option | |
|---|---|
| Send the statement to the leader | It would need the session: variables, rights, warnings and results. Not built |
| Lend the voter only the rows that clashed | The leader would have to match each draft against each loan. Not built |
| **Lend the voter the branch, once for all its waiting statements** | The other writers wait three or four round trips for each loan |

| A second; in brackets the median ms of a write to another row | Before | `e5c72497` | With writes that are proposed at once |
|---|--:|--:|--:|
| Near voters, clients at the leader: merges, each after an update of its branch | 23 (1,226) | 475 (43) | |
| The same: updates of one row | 428 (42) | 946 (22) | |
| 80 ms apart, clients at the leader: merges | 3 | 65 (211) | 181 (84) |
| The same: one row | 4 (3,088) | 64 (215) | 179 (84) |
| 80 ms apart, clients at all three: merges | | 39 (212) | 97 (84) |
| The same: one row | 3 (6,408) | 25 (347) | 35 (393) |

The first row includes the gain of landmarks. The distant figures of the middle column are from just before that commit, when a first run still waited to
hear that its clash was real.

The last row misses its goals of 50 and 100 ms, which [a deputy](a-deputy-at-the-leader.md) met later. It was 10 for a while: the queue was tried only after a
statement's *first* run, and a write that is proposed at once may have run twice before it clashes.

## Building trees once

A transaction built its trees on the head that it had read, and a replay then compared them with that head to find its rows, and built them again. In a
profile of one-row updates the first build and the comparison were 16% of the leader's CPU.

Now the sorted edits of each index go straight onto the later head's trees, once the primary and unique keys that they touch are seen to be the same
there. This only ever says yes or "ask the replay", so clashes are worded in one place. A property test holds the resulting root values equal.
Up to 16 rows are built in the turn. More are built before it, on the voter's newest head, and replayed from there.

32 writers on one branch went from 1,450 and 1,234 commits a second to 2,085 and 1,654, in alternating runs. The voters' CPU for each fell from
1.8 and 2.0 ms to 1.2 and 1.5. Faster hashing came between those builds, so going by the profile about half of that is this change.
A transaction that is sent to the leader still builds twice.

## Changesets

A few hundred scattered rows write over 1 MiB of chunks, and so did not queue. They caught up in up to eight rounds, each of which packed the whole
bundle only to find that it fitted a record and need not go ahead. The queue now goes by the size of the edits, up to 16 MiB of chunks.

The benchmark's `changesets` at 100 a second, with one voter and one replica, which took most of the three cores. Two runs each, in ms from `COMMIT` to readable:

| | p99 of all | p99 of one row | p50 of a merge | The voter's cores |
|---|--:|--:|--:|--:|
| `8d542bce` | 1,576; 1,097 | 1,157; 921 | 87; 114 | 1.7; 1.7 |
| Scattered edits queue | 740; 984 | 736; 598 | 78; 91 | 1.5; 1.6 |
| And merges whose source has moved (`7ef10f89`) | 194; 601 | 82; 334 | 37; 51 | 1.2; 1.3 |

A small commit that comes just after a changeset still waits while that is packed, checked and applied. If the bundle proves too long for a record, it also
waits while that is shipped. That was not measured between distant voters.
