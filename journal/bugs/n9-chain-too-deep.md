# The end of a chain of 34 relays stays `joining` with no cause

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** Nothing named the limit. `go install` also failed without a tag that the manual did not give.

**Cause.** A call that is handed up ends after 32 hops.

**Fix.** Such a node reports `too_deep`. The README gives the tag.

**Test.** `TestANodeBeyondTheLimitOnHopsSaysSo` in `internal/replication/protocol`. It needs the new finding, and was
not run without it.

**Cost.** None.
