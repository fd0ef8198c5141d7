# Small writes got "bad connection" during a commit of 520 MB

- **Root:** 10
- **Grade:** 3
- **State:** not repeated

**Found by** a model-run benchmark on real machines, before 9cc68fa.

**How it showed.** Up to three small writes failed in a run with 240 replicas. The leader led throughout, and logged
nothing.

**Cause.** Not shown. The likeliest is in the benchmark itself: its client has Linux end a connection whose data is not
acknowledged for 2 s (`silence` in `internal/verify/bench/drive/conn.go`), and the driver reports that as "bad
connection". In those runs the relays' queues delayed other programs' TCP by up to 2.8 s. That fits a server that logged
nothing.

**Fix.** None.

**Test.** None. [A smaller rerun](../leads-links.md) on capped links did not show it.
