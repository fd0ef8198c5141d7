# `referential_constraints` names the wrong key of the parent

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** For a foreign key to `PRIMARY KEY (a, b)`, `unique_constraint_name` was that of `UNIQUE (c, b)`.

**Cause.** The engine takes the last unique key of that length whose final column is among those referred to.

**Fix.** It is the first with just those columns, in their order (`engine/parentkeys.go`).

**Test.** `TestAForeignKeyIsListedWithTheKeyToWhichItRefers`, seen to fail.

**Cost.** None.
