# Following Dolt's journal

## The problem

A mirror polled the source's root, so 20 quick deletes and re-creations of a branch arrived as one change or none. A Dolt
server lists its chunk journal among its table files and serves ranges of it, and the journal has every root in order.

## What Dolt 2.3.0 does, by its source

| Fact | Where | So |
|---|---|---|
| The file is served as it lies, with no regard to what is synced | `remotesrv/http.go` | the last root of a read may be lost with the power |
| Nothing is written between a root and the end of its sync | `nbs/journal_writer.go` | a root with a record after it is safe |
| A commit holds the store's lock through its sync, a failed sync crashes the server, and a start syncs the journal | `nbs/store.go`, `sqle/database.go`, `nbs/journal_record.go` | any call that takes the lock waits for the sync |
| A range past the end, an expired URL and a URL from before a restart all get 400 | `remotesrv/http.go`, `sealer.go` | a poll must ask for the size first, and a refusal says little. [Later Dolt pads the file](a-padded-journal.md) |
| Every journal has the same name, and a new one begins with the present root | `nbs/journal.go` | a place is an offset and the 40 bytes before it |

## Proving the last root synced

All figures are from a Dolt server of 40,000 branches with 8 writers that create, commit and delete without pause, three voters, and the
feed of a replica three hops down. It all ran over loopback on 32 cores that other work kept at a load of 40 to 140, so the tails are noisy.

| Proof | p50 | p99 | |
|---|---|---|---|
| Ask for the root, and compare ("Follow a Dolt server's journal, change by change") | 54, 58 ms | 107, 133 ms | load about 100 |
| Locate an absent chunk on an open stream, then read the place again | 16 ms | 37 ms | one run, load about 40 |

The first was the obvious proof, and no quicker than polling. Timing each call showed why: a call for the root took 36 ms at the median, against
1.5 ms on an open stream and 2 ms for a range. Reading the place again covers a restart between the read and the call. Streams must still end
within a second, or Dolt's collection waits, so the next one is opened in the background.

Reading the next part while entries are made, in alternating runs of 640 changes:

| | p50 | p99 |
|---|---|---|
| Read, then submit | 11.7, 15.2, 11.4 ms | 27, 35, 33 ms |
| Read ahead | 9.0, 8.1, 9.3 ms | 28, 26, 32 ms |

It stays for the median. The tails overlap.

## The result

Runs of 1,920 changes. The target was a p99 of 25 ms. It is met in some runs and missed in others, and no quiet machine had Dolt to run.

| Branches | Load | Changes a second | p50 | p99 |
|---|---|---|---|---|
| 40,000 | 45 to 60 | 179, 143, 161 | 7.2, 9.7, 8.1 ms | 19, 30, 24 ms |
| 4,000 | 45 to 55 | 365, 293, 283 | 8.3, 10.4, 11.9 ms | 18, 26, 22 ms |
| 40,000 | 52 to 117 | 111, 97, 172 | 11.6, 14.2, 7.1 ms | 36, 48, 29 ms |
| 4,000 | 75 to 140 | 224, 248, 268 | 11.5, 12.0, 10.4 ms | 33, 42, 37 ms |

Polling can be timed only at a pace at which it loses nothing. With 200 ms between a writer's changes, alternating, at a load of 74 to 139, it had a
p50 of 46, 44 and 60 ms and a p99 of 142, 100 and 200 ms. The journal had 9, 8 and 8 ms, and 84, 24 and 45 ms.

## The cursor and the gap are properties

The place must move with the entry that it led to. As a property of the database it does, with no new format: its compare-and-swap shuts out a deposed
leader, and it is in every snapshot. The price is one more change and one small chunk in each entry. Roots that change only working sets make no entry,
and are read again after a change of leader. A cursor is trusted only if the refs equal those of its root, which covers writes made while the mirror was stopped.

After a collection the mirror compares with the *first* root of the new journal, so that only the unread end of the old one is lost. A restored journal must not be
treated so, as that would replay old history. It is told by its first root being the same as before, or older than the cursor. With three collections under 8 writers,
all 1,280 changes arrived, and three gaps were marked all the same, since nothing proves that the old journal had no more.

## What went wrong

- I took the refusal of a newly listed URL to mean a shorter journal. The test with random faults once restarted the source between the listing and the read, and got a
  needless gap. A refusal now counts only if the same URL then gives the first byte.
- A withheld delete of the default branch, followed by its re-creation, would have passed as exact. Withholding is now a gap.
- The check for an unrelated source passed if any ref stayed, and it counted properties. With a cursor in every database it would never have refused.

## What it costs the source

Dolt starts a SQL session for every request, even a read of 40 bytes. `BenchmarkIdleMirror` gives the share of a core for one idle database, in three runs of 10 s each,
with the two builds running side by side:

| | Dolt | The leader, with all its other work |
|---|---|---|
| A poll every 4 ms (5677a85) | 17.4, 15.0, 17.4% | 15.1, 13.1, 15.2% |
| Slowing to 250 ms after 2 s of quiet | 0.3, 0.4, 0.4% | 2.1, 1.7, 2.1% |

The protocol has no call that waits for a change. At Ferngate's rate a source is seldom quiet for 2 s, so it keeps the quick poll and its lag.

`dolt_gc()` waits for every session. The mirror closed its streams after a second, but a paused process closes nothing. Each stream now has a gRPC deadline, which the
server enforces: with all primaries paused the collection took 5.9 s, where it had hung. Dolt's HTTP downloads hold a session too, and have no deadline that a client can set.

## Lag behind a Dolt server

With 8 writers and 40,000 branches at the source, 140 to 180 changes a second reach a replica three hops down in 7 to 10 ms at the median, and 19 to 30 ms at
p99. With 4,000 branches and 280 to 360 a second, it is 8 to 12 ms and 18 to 26 ms. That was over loopback, on 32 busy cores; busier runs reached 48 ms. To measure it, put `dolt` on
`PATH`, set `RELAYCHAIN_DOLT_DATABASE` to the directory of a Dolt database to start from, and run:

```shell
go test -c -tags gms_pure_go -o dolt.test ./test/dolt
unshare -rn sh -c 'ip link set lo up && ./dolt.test -test.run none -test.bench LagBehindDolt -test.benchtime 60x'
```

## Corner cases

These add to the rules in [Put it behind Dolt](../docs/guides/dolt.md).

Each entry of a mirror records its place in the journal. A new leader, a cut link or a restart of Dolt therefore loses and repeats nothing.

Where it has no journal to follow, the mirror compares states, and marks that entry as a **gap**. The refs are right
after a gap, but changes may have been merged: a branch that was created and deleted is not seen, and one that was
deleted and created again keeps its incarnation, unless the source is another cluster, whose change feed still has the delete.
Any other source then has the same bytes as after a force.
A gap is marked:

- after each collection at the source, automatic ones included, since Dolt then drops its journal (twice, if Dolt is
  idle before it begins the next);
- for every change of a `file://` remote or of another cluster, which have no journal;
- when `--follow` begins on a database that exists, or is run with `--yes`;
- when a change is withheld, and when that ends;
- when the journal is damaged, or has a state that the log refuses.

The [change feed](../docs/reference/history.md#the-change-feed) shows a gap as `"gaps": ["atlas"]`, and `relaychain_log` as a
row of kind `gap`. `relaychain status` notes it for an hour. On the leader, `relaychain mirror` says where the last one
was.

### What a mirror costs its source

The mirror downloads all that Dolt writes to its journal, uncommitted work included, and the whole journal once when it
begins. A commit of more than about 16 MiB may be downloaded twice. The mirror polls less often while nothing changes,
so the first change after a quiet time can be 250 ms late, or a second for a source without a journal. Every 10 s it also
asks for Dolt's root, since damage can look like the zeros with which Dolt 2.5.0 and later pad the journal.

To notice a restore, the mirror keeps a stream open and replaces it every second, which costs Dolt a SQL session each time.
`dolt_gc()` waits about a second for that, and for up to 30 s if the primaries are paused or cut off. Dolt has no deadline
for sending, so the mirror asks for at most 64 KiB at a time, which the sockets hold, in up to 64 requests at once,
and fewer on a narrow link. That
bounds a download to 4 MiB for each round trip.
