# KILL frees a named lock while its holder's write is still on its way; the write lands under the next holder

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a check of clients' records under faults, model-run, at 9cc68fa.

**How it showed.** The next holder of a named lock read 6 and then 7, as the killed holder's write landed.

**Cause.** A killed write stays in the Raft log, and its session freed its locks at once.

**Fix.** `GET_LOCK` settles all writes of unknown outcome on its voter before it answers. See [the
design](../settling-a-write-in-doubt.md).

**Test.** `TestALookAfterAnUnknownOutcomeIsFinal` in `internal/sql/server/doubts_test.go`. It was seen to fail without
the fix.

**Cost.** None.
