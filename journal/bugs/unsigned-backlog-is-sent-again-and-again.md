# After an upgrade, a backlog of unsigned entries crosses a link more than once

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of upgrades. No release has it.

**How it showed.** A replica lacked 10,000 entries that 49fb151c had made. Its relay was 1 s from the primary. It received 82 MB, where
signed entries take 2.1 MB.

**Cause.** If the primaries take over half a second to vouch for an unsigned entry, the follower drops it and all behind it. It took
that for a loss, and at once asked for them all again.

**Fix.** In part. It asks again only after the answer (`Follower.Checking`), and that case takes 4.1 MB. What arrives during a slow answer is
still dropped, once for each 4,096 entries.

**Test.** `TestNoBacklogIsAskedForAgainWhileThePrimariesAreAskedAboutIt`, which ends with the rest as an expected failure.

**Cost.** None.

**Left to try.** Ask for the hashes before the entries, and subscribe only as far as they reach.
