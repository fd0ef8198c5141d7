# A log collector that stalls hangs the cluster

- **Root:** 11
- **Grade:** 1
- **State:** fixed

**Found by** a model-run trial of db34dfc as an operator would use it.

**How it showed.** With the primaries' standard error a full pipe, no write was confirmed after the next election.

**Cause.** A new leader logs under the group's lock, and a write to a full pipe blocks. Moving that one line would have
left every other.

**Fix.** `serve` writes to standard error only through `base/linequeue`, its last error included. The queue holds 1 MiB
and drops the newest lines, since the first lines of a trouble say most. It counts them in a metric, and in a line once
the reader is back.

**Test.** `TestANodeOutlastsTheReaderOfItsLog/stalled` in `test/operations`, which fails on the program of db34dfc.

**Cost.** A node that is killed or panics loses the lines of its last moment. One that ends in order waits a second for
the reader.
