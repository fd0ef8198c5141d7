# The check from outside, at f51b3a31 and a1f7ef02

A model that wrote none of the product ran this, with a checker of its own that is not in this repository. That records what
clients send and get while nodes fail, rebuilds every commit from the change feed, and holds each answer against a model.

## The result

Eleven storms of 45 or 50 s, with up to 22 nodes, had 275 faults and 40,782 requests. **No write was lost or doubled, and no
answer was wrong.** Nine ran on real packets with datagrams, where blocked UDP and handovers excuse nothing. Two ran at a time
on four cores, which were 72 to 99% busy.

| Violation | Cause |
|---|---|
| Three writes at a sound node took 14, 16 and 20 s, where the checker allows 12 | Each committed or merged 5,000 rows with three indexes on a busy branch, with the cores 99% busy. Each landed. Starvation is likely, but they were not repeated on idle cores |
| In an earlier, twelfth storm at b5a41894, on lines of 2 MB/s: one page of the change feed was refused | A relay that had been wiped 23 s before had yet to fill in its log |

| Also run | Result |
|---|---|
| With `-full`: a relay that lags by 90 s; 216,000 changes during an absence; two million tombstones; a diamond; a ring | No violation, on three cores. These have few nodes |
| All three failures among 240 replicas | It was stopped for lack of time before its record was judged, so it shows nothing. |
| `TestStorm -line 12` | Passed, once |
| A mirror under churn, with 56 pushes, 33 clones and changes of rights | No violation |
| 20 first copies of 100 MB among siblings, with 10 kills and pauses | All whole and right |
| `verify` of 228 spoilt copies of a store | It reported all damage to packs, and passed nothing that fba1b24c reports. Both pass a flip in an index, which parity mends, or in the 32-byte header of a file of refs |

## What the checker gained

- Hot rows by upsert, delete, variable, subquery and `NOW()` in three zones, and the count of rows that the client is told.
- An archive's backups of random past positions, and a restore of the whole cluster from one.
- The loss of a region with its voter; writes at followers while voters' disks fail.
- Overload, and one wrong clock at a time. These two ran only briefly, at earlier commits of the same day, with no violation.

Two bugs were planted. A deputy that ignores its count of rows gave 6, 16 and 93 violations. A follower that sends an
unanswered write again was **not caught** in three storms: either too few answers were lost, or another guard hides it.
So these storms say little about that path.

Not checked: a chunk that is missing from a sound pack, for which there is `TestVerifyFindsAMissingChild`; an upgrade under load.
