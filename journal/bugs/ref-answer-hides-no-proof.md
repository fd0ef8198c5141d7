# With `serve_without_proof`, `/v1/ref` gives a deleted branch, and does not say that it has no proof

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a test of replication below the primaries, model-run, at 9cc68fa.

**How it showed.** A stale node gave a deleted branch with the very answer that it gave with a proof.

**Cause.** The handler never asked.

**Fix.** The answer has `"unproven": true`.

**Test.** `TestARefThatIsGivenWithoutProofSaysSo` in `internal/node/httpapi/feedselection_test.go`. It was seen to fail
without the fix.

**Cost.** None.
