# The guard of a number's attributes refuses everyday pushes, and misses some erasures

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of pushes with Dolt, after 8d055ca5. No release had the guard.

**How it showed.** In three ways, on a table with a `DECIMAL UNSIGNED` or a `DOUBLE(8,2)`:

- An insert, a commit, `dolt pull` and `dolt push` were refused for good, although nobody had changed a schema. So were a
  revert, a cherry-pick and `TRUNCATE`.
- After a `MODIFY` through RelayChain's SQL on one branch, a push of a branch made from it, or of its merge, was refused.
- A push passed, and erased the attributes, if it also renamed the table or the table had come in by a merge.

**Cause.** Dolt prints a schema anew in each three-way merge of a table. The guard also compared only the head with the
merge base, and paired tables by name.

**Fix.** The guard is removed, and [the erasure](dolt-index-strips-unsigned.md) is prevented in another way.
Comparing each new commit with its parents would mend the last two ways, but not the first.

**Test.** `TestAPushMayPrintAColumnsTypeAnew` in `internal/dolt/remote/attributes_test.go` fails if such a push is
refused again.

**Cost.** None.
