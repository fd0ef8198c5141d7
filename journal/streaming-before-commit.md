# Streaming before COMMIT, or after

## The problem

A commit of 301 MB took 3.1 s from `COMMIT` to four replicas on loopback, as long as PostgreSQL. Its chunks exist seconds earlier, so it seemed that they should leave earlier.

## Where the time went

Timestamps in each node showed that admitting and syncing took 0.1 s at the origin, and as much at each replica. Packing took 0.65 s. The guess was
that hashing or the second copy on disk took the rest, but a replica had unpacked everything within milliseconds of its last part, on about one core.

The senders were late. When the last part was packed they had sent a tenth of the shipment, because they asked for its size under a lock that eight packers
held while they wrote. With two locks (417978b) they end when the packers do. On an idle machine of 32 cores the commit now takes 1.08, 1.03 and 0.98 s. Under a load of 60 to 100
it took 2.4 to 4.6 s.

## The two designs

f462494 streams each chunk as the transaction puts it, from 4 MiB on, and sends the roots at `COMMIT`. Both ran three times in turn under that load, and once
before under a load of 18, which is the figure in brackets.

| | Before `COMMIT` | After |
|---|---|---|
| 301 MB on loopback, seconds from `COMMIT` | 0.27, 0.31, 0.33 (0.22) | 4.6, 3.3, 2.4 (0.91) |
| The same, from the first statement | 5.7, 5.1, 4.8 (5.7) | 6.3, 4.7, 3.6 (3.9) |
| 30 MB over two hops of 100 Mbit/s, from `COMMIT` | 2.50, 2.49, 2.44 (2.48) | 2.88, 2.80, 2.74 (2.70) |
| The same, from the first statement | 3.15, 3.30, 3.12 (3.02) | 3.14, 3.04, 2.97 (3.13) |
| An update of 3,000 scattered rows, in kB | 9,400 | 425 to 433 |

The three later runs of "after" also had quicker statements, from other work, which flatters it in the rows that count from the first statement.

## The choice

After. Streaming early moves time from `COMMIT` into the statements, where this build paid more than it saved. A better one could keep that off the writer's
path, but can gain no more than the statements take, which is a tenth to a fifth of the whole on a slow link. And a chunk that is put has no known base, so it
loses its delta: 22 times the bytes for scattered rows. It would also send what later statements overwrite, and what a rollback discards. The trial's rollback was
written and never tested, since the design had lost by then.
