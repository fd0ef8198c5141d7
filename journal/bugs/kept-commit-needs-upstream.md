# A whole replica cannot read a kept release by its hash without an upstream

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** Error 1297 after 10 s.

**Cause.** The search for the hash first walked the default branch, which the node did not keep.

**Fix.** Such a node first searches under the refs that it has.

**Test.** `TestAKeptCommitIsReadByItsHashWithNoUpstream` in `test/operations`, seen to fail without the fix.

**Cost.** None.
