# After two promotions at its source, a mirror misses a branch that was deleted and created again

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of the code, in a test of the operator's tools, and then a Go test. It was not run on real processes.

**How it showed.** The branch kept its incarnation in the mirror.

**Cause.** A mirror reads its source's feed only if it knows that the source went on from its cursor, and [a stamp showed only the last
promotion.](second-epoch-hides-restore-from-mirror.md)

**Fix.** That rule now has all epochs of the stamp too.

**Test.** `TestARefThatAnotherClusterCreatedAgainIsANewIncarnation`, whose new case was seen to fail.

**Cost.** None.
