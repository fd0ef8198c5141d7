# The dump of a merged column does not load

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A second test found [the same](merged-column-cannot-be-declared.md), with `mysqldump`.

**Cause.** The same.

**Fix.** The same.

**Test.** `TestChangesThatDoNotGoTogetherClash`.

**Cost.** None is known.
