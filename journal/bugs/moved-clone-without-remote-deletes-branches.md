# A new URL in `mirrors` that names a clone without its remote deletes branches

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at adbe729a. 9cc68fa has it too.

**How it showed.** A collected Dolt server was cloned, and `origin` was removed from the clone, or a second branch was checked out. Given
its URL, the mirror deleted the other branches and went on.

**Cause.** [The earlier fix](new-url-to-clone-deletes-branches.md) knew a clone by its shape, which its user can change.

**Fix.** The burden of proof is turned round. A Dolt source at a new URL may delete or force a ref only if it has
`refs/internal/create`, [which no clone has](q1-restore-looks-like-collection.md).

**Test.** `TestAnotherURLOfWhatMayBeACloneLosesNothing` in `internal/dolt/mirror/clones_test.go`, seen to fail without the fix. The
script that showed it passes. The source without a journal in `TestAnotherURLOfTheSameSourcePausesNothing` now has that ref, as one of Dolt's does.

**Cost.** A source that is itself a clone, or was filled by pushes, pauses the mirror if it deletes or forces a ref while its URL changes,
unless [its journal leads on](different-urls-pause-mirror.md).
