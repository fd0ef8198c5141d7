# Mirroring a Dolt server

This is how a mirror works where it cannot [follow the journal](following-dolts-journal.md).

A mirror polls the source's root and compares states, so a failed round needs no repair: the next one finds the same difference.
To cost in proportion to the change it looks only at refs that differ between two of the source's maps, held in memory, or that the
log shows were changed here. A round opens its view *before* it reads the source, and its entry is refused if one of its refs changed
after that view. So a deposed leader's slow round cannot bring back a branch that the new leader has deleted.

All figures: Dolt 2.3.0 `sql-server` with 40,003 branches, 8,000 of them with commits of their own, 160,946 chunks (267 MB on its disk); three
voters, two relays and four replicas; one connection making about 20 creates, commits, rewrites and deletes a second for 40 s. Lag is from
Dolt's confirmation to the change feed of a replica three hops away. Everything ran over loopback on 32 cores that other work kept
at a load of 40 to 290, so the times are upper bounds and noisy.

## The stream for locating chunks

| | p50 | p99 | |
|---|---|---|---|
| A stream for each call (a3ba8df) | 293 ms | 461 ms | one run |
| Streams kept for ever | 42 ms | 93 ms | one run, with a gap of 2 KiB (below); `dolt_gc()` at the source still hung after 20 s |
| Streams kept for a second (34b4a2b) | 46, 45 ms | 110, 114 ms | `dolt_gc()` took under a second |

A round is some nine levels of chunks, and Dolt starts a SQL session for each stream. I first kept the streams open, and only afterwards
wondered what else a session holds up. Collection waits for it. No test of ours would have shown that: the mirror stayed correct
while the source's disk could not be freed.

## Reading across gaps

Ranges of one file that lie close together are fetched in one request. First copy to one primary, alternating, three runs each:

| Gap | Addresses a call | Seconds | On the wire |
|---|---|---|---|
| 2 KiB | 2,048 | 21.8, 23.0, 18.0 | 394 MB |
| 16 KiB | 2,048 | 14.8, 17.4, 12.7 | 727 MB |
| 2 KiB | 8,192 | 25.1, 15.1, 20.9 | 385 MB |
| 16 KiB | 8,192 | 18.1, 11.8, 18.9 | 749 MB |

I expected larger calls to give denser ranges and fewer bytes; they did not. 16 KiB and 2,048 stay, since requests cost more than bytes
here. On a link under about 500 Mbit/s the smaller gap should win; I have not measured that. The same data came from a `file://` remote in
6.2 s and from another RelayChain node in 6.2 s.

## The whole way, as committed (two runs)

| | |
|---|---|
| First copy, confirmed at the primary | 13.8, 15.3 s |
| and readable on the last replica | 22.5, 24.2 s |
| A delete during a 5 s cut that resets connections arrives, after the cut | 0.44, 0.41 s |
| The same when the cut swallows the connection silently | 5.3, 5.2 s (20.5 s with gRPC's default connect timeout) |
| A delete just after the leader is killed arrives | 0.40, 0.57 s |

After each run all eight surviving nodes had the source's branches and hashes, and its rows on the last 41 branches that were picked.

## Resuming

A stage ends with its write, and committing part of a copy would show a state that the source never had. So a round that has fetched
over 4 MiB also writes what it gets to table files, each as large as all before it, and the next round reads those first. That costs a
second write of a first copy. The files are on one voter: a new leader starts a large download again.

## One walk for all copies

A push and a mirror had a walk of their own, beside the store's crawl. They now feed that crawl. Copying 104,110 chunks from another cluster over loopback, in turns, at a load
of about 40, took 2.3, 2.6 and 2.2 s with the old walk, and 2.2, 3.4 and 2.7 s with the crawl. So the crawl is no faster, and may be a fifth slower there.

The mirror's spool stays. The store can save one interrupted copy, and its voter needs that one to catch up. A mirror's download of hours would hold it, and several mirrors would need one each.

## Corner cases

These add to the rules in [Put it behind Dolt](../docs/guides/dolt.md).

A mirror that has been paused, has failed or has had no answer for longer than its bound is
**stale**. Every node then refuses to read its branches and tags: SQL with error 1297, and `/v1/ref` and
clones as unavailable. This lasts until it has caught up, or until `relaychain mirror --stop` makes the database the
cluster's own. A mirror that is busy copying, or waits for its own cluster, is not stale.

The bound is the leader's `max_staleness`, or 3 s if that is more, and a new leader counts it afresh.
`relaychain mirror --max-staleness D`, with `--follow` or with [only the database](../docs/guides/runbook.md#work-on-a-mirrors-source),
gives one mirror its own. That is counted across elections, but for one in the first 3 s of an outage. It lasts until the mirror is stopped or it is set to 0.

| Still answered | |
|---|---|
| Other databases, and the change feed | A query of `information_schema` that does not name the mirror leaves it out, with a warning |
| A commit that is named by its hash | |
| A connection with [a bound of its own](../docs/reference/sql.md#stale-nodes) | If the mirror equalled its source within that bound, by the wall clocks, and the leader that marked it knew when |
| A follower with `serve_without_proof` | With warning 1297. It refuses a mirror meanwhile |
| An admin's `dolt clone` or `dolt fetch` | So that a lost source can be given its work back. A mirror of the mirror is refused, and grows stale in turn |
