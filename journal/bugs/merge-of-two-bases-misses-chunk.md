# A merge of two bases fails with "chunk is missing"

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of concurrent merges, at 10173b19.

**How it showed.** After two branches had merged each other, about one of their next merges in 100 failed with error 1105, on a sound primary.

**Cause.** The merge of the bases was only staged, and the merge read past the stage. It found those tables while the cache had them.

**Fix.** The store of a merge reads through the stage, for all its uses.

**Test.** `TestAMergeOfSeveralBasesNeedsNoCache` in `sql/server`, seen to fail.

**Cost.** None.
