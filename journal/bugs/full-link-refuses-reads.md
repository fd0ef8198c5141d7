# Sound nodes behind a full link go stale, and refuse reads

- **Grade:** 3
- **State:** fixed

**Found by** model-run storms with a region behind a line of 2 MB a second. `TestStorm` showed it again at 1 MB a second.

**How it showed.** After a fault of their relay, replicas fell over 10 s behind, although the entries alone needed a twentieth of the line.

**Cause.** A full line is shared out by connection, so the log got under a tenth of it. Several loops then made that worse.

| Cause | Fix |
|---|---|
| Each subscription began with full windows of bundles, which took seconds | While a follower is late they have 16 KiB, until its detached bundles are on time too |
| Bulk took the rest | A late follower reads no more bulk from afar than log |
| Each parent and courier was left before its first bytes had passed the queue | Patience grows with the queue and with each change. A parent is kept while all long links have a queue |
| Replicas went home to a relay that was behind them | They stay with their courier |
| An election passed for a slow link | A parent without a route shows nothing about the link |
| A relay that had been paused was asked last for 30 s, so each replica asked afar | It is forgiven when it is chosen |
| A returning relay pushed bundles that its replicas had | They refuse those |

**Fix.** See the table. [Reads of data that has yet to cross](cold-read-outlasts-full-link.md) still wait for the line.

**Test.** `fullline_test.go` in the simulator, seen to fail without the fix. `fullline_test.go` and `window_test.go` in `protocol`, and `giveway_test.go` in `transfer`, were
written with the fix. The last row has no test. The storms below are single runs on four busy cores, with `-voters 3`, and vary much.

| `TestStorm` | Violations of "Available" |
|---|---|
| `-line 1 -relays 2 -replicas 10 -seed 2 -duration 70s` | 43 before, and 0 in a run with staleness of up to 10 s; 0 with the small windows |
| `-line 2 -relays 1 -replicas 9 -seed 13092 -duration 80s -largest 12` | 0 with the small windows |
| `-line 1 -relays 1 -replicas 9 -seed 3 -duration 70s -largest 12` | 2,145 with the small windows; 39 and 14,474 while parents were still left; 0 and 7 once they were kept. The 0 had fewer writes, and the 7 were reads that took over 15 s, with no stale refusal |

**Cost.** Behind a full line data comes later, since entries go first. A parent that is itself slow is borne for longer there.

**Tried and failed.** The small window first ended with the first receipt that was on time. A new courier then got a whole window, and
`TestNodesThatReturnBehindANearlyFullLinkSoonServe` failed in 6 of 24 runs. It has passed 40 of 40 since.
