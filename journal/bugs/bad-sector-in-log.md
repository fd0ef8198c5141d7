# An unreadable sector in a log is not taken for damage

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of storage and pruning, at 9cc68fa.

**How it showed.** A voter could not start, and a relay never collected again and said nothing.

**Cause.** Only a failed checksum or a short file counted as damage.

**Fix.** The one function that reads a store's files makes damage of `EIO`. The Raft log is read around such a sector.

**Test.** `TestAnUnreadableSectorOfTheLogIsDamage` in `internal/store`, seen to fail without the fix, and
`TestAnUnreadableSectorIsDamage` in `internal/primary/wal`.

**Cost.** A read error that would have passed also makes a node copy afresh.
