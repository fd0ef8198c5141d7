# A delete clashes across a published new column whose type was corrected

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges.

**How it showed.** Main added a `DECIMAL(8,2) NOT NULL DEFAULT 0`, made it a `DECIMAL(8,3)`, and was published. Each delete by an editor of the earlier release clashed.

**Cause.** The first default, `0.00`, was not the text of the last. A publication does not show such a default, so the rows' first value was unknown.

**Fix.** A publication says nothing of a first default that is the same number as the last.

**Test.** `TestADeleteMergesAcrossAPublishedColumnWhoseTypeWasCorrected` in `sql/server`, whose merges were seen to be refused.

**Cost.** None. A delete still clashes if the default was changed before it was published.
