# A merge is refused if both sides narrowed a column alike

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges. 49fb151c has it too.

**How it showed.** Both sides ran the same `MODIFY`, and changed different rows. The merge said that one side had changed a column's type.

**Cause.** The merge asked whether the new type holds every value of the old one before it saw that both sides have it.

**Fix.** The base is converted, as for any other migration of both sides. A row of it that does not fit takes the form that both sides gave it.
If they differ there, the table clashes. So do [some changes of a key, and those of a `TIMESTAMP`](alike-retyped-key-revives-deletes.md).

**Test.** `internal/sql/server/testdata/migratedalike.txt`, seen to fail without the fix.

**Cost.** None.
