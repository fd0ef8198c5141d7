# `seed` of a removed voter exits with 0

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to promotion and storage, as a lead.

**How it showed.** A voter was removed and the others took more writes. Its seed lacked them, and nothing said so.

**Cause.** `seed` asked whether the node was whole, and not whether it was current.

**Fix.** A voter first passes a read barrier. If that fails, or a follower has no recent proof, the copy is still made,
since it may be the last one. But the command says why it may be behind, and exits with 2.

**Test.** `TestASeedOfANodeThatIsNotCurrentSaysSo` in `test/operations`, seen to fail without the fix.

**Cost.** A seed of a voter without a majority takes 5 s longer.
