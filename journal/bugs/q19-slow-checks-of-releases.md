# 13 reads in the long storm took over 15 s

- **Root:** 10
- **Grade:** 2
- **State:** not repeated

**Found by** the long storm, a model-run fault test, before 9cc68fa.

**How it showed.** Checks of a release, of dozens of queries each, were late on replicas that answered their other
reads. Several relays were struck each time.

**Cause.** Not shown, since the record has no time for each query. Two causes that fit have been mended. A cold read
asked a silent relay first again for each chunk, and paid a second each time. And it never left a relay that was alive
and waited for another. See [the hung relay](hung-relay-disk-fails-cold-reads.md).

**Fix.** A source that is silent or has stalled is now asked last for 30 s. The long storm was not run again.

**Test.** None of its own, since the cause is not known.
