# An index on a tag is stored otherwise than Dolt stores it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19, with Dolt 2.3.0.

**How it showed.** With `((CAST(tags->>'$.name' AS CHAR(60))))` a clone's searches found no rows. After Dolt had pushed one row, writes here failed with "malformed row data".

**Cause.** Such a key is a `TEXT`. Dolt spells it as a `VARCHAR` in every index that is not unique, and we did so only with a prefix.

**Fix.** Dolt's rule is followed. The schema does not say who wrote a tree, so the keys do: the earlier spelling begins with a zero, and the present one ends with it. Before such
an index is edited or merged, a sum over its tree looks for the earlier one, and it is built again from the rows if it has any. The index is not searched here, as before.

**Test.** `TestATextKeyIsSpeltAsDoltSpellsIt` and `TestAWriteRespellsTheKeysOfAnEarlierRelease` in `internal/sql/table`.

**Cost.** Each node that writes reads such an index once, and then only what has changed. The first write after the upgrade rewrites it. Neither was timed.

**Weighed and not built.** Looking only at the last entry misses a tree that Dolt has added to, and finding the first that is not `NULL` costs a scan for each write. Refusing the
table until its index is made again would be no migration.
