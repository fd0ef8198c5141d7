# One lost leaf makes every `gc --full` fail

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 790b9cba. It was in no release.

**How it showed.** A leaf that no node had was in a pack with a little garbage. Each erasure ended with "damaged", and freed nothing in any pack.

**Cause.** An erasure moves every record of such a pack, and one failed move ended the pass.

**Fix.** That record stays where it is, and its pack counts towards the exit code 2.

**Test.** `TestALostLeafKeepsOnlyItsOwnPackFromErasure` in `internal/store`.
