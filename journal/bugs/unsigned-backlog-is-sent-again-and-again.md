# After an upgrade, a backlog of unsigned entries crosses a link more than once

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of upgrades. No release has it.

**How it showed.** A replica lacked 10,000 entries that 49fb151c had made. Its relay was 1 s from the primary. It received 82 MB, where
signed entries take 2.1 MB.

**Cause.** If the primaries take over half a second to vouch for an unsigned entry, the follower drops it and all behind it. It took
that for a loss, and at once asked for them all again.

**Fix.** A connection keeps what arrives during the question, and hands it on after the answer (`follower/unchecked.go`). Meanwhile it reads offers and
proofs, and asks for nothing again (`Follower.Checking`). That case takes 1.5 MB.

**Test.** `TestNoBacklogIsAskedForAgainWhileThePrimariesAreAskedAboutIt`, whose last assertion failed before.

**Cost.** Up to 16 MiB for each link. Beyond that the link is not read until the answer comes, and a courier's is not read at all.

**Tried and failed.** Only asking again later still dropped all that arrived during a slow answer, and took 4.1 MB.
