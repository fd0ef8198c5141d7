# A promoted primary never asks a lagging relay again for its history

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [the change that brought it](archive-waits-for-its-own-follower.md). No release has it.

**How it showed.** One relay had the older part of the log, and another the newer. The primary copied only the newer. `undo` was refused, and an
archive with `discover = false` was resynced.

**Cause.** The first relay said that it had nothing, while the primary's log began after its own end. The primary took that as final.

**Fix.** That change is undone: the relay says "not yet", and is asked again.

**Test.** `TestARelayThatIsBehindTheStartOfAVotersLogMustBeAskedAgain` in `internal/replication/transfer`.

**Cost.** Two archives can wait for each other again.
