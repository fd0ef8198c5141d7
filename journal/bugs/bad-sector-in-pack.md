# A relay does not mend an unreadable sector of a pack for a replica's read

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of storage and pruning, at 9cc68fa.

**How it showed.** The read failed every time.

**Cause.** A relay repaired for its callers only on damage, and a read error was none.

**Fix.** See [bad-sector-in-log](bad-sector-in-log.md).

**Test.** `TestAnUnreadableSectorOfAPackIsDamageToItsChunks` in `internal/store`, seen to fail without the fix.

**Cost.** None.
