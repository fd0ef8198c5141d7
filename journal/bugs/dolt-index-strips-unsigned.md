# A schema change in a Dolt clone strips `UNSIGNED` and places from the table's other columns

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** After `CREATE INDEX` in a clone and a push, a `DECIMAL(8,2) UNSIGNED` took -15 on the primary, and a
`DOUBLE(8,2)` kept 1.239.

**Cause.** [Those attributes](number-attributes-ignored.md) are the end of a column's stored type, which Dolt prints
anew whenever it writes a schema.

**Fix.** A push is refused if a column of a table has lost them since the commit that the new head shares with its
branch, or with the default branch if the branch is new (`internal/dolt/remote/attributes.go`). Putting them back is not
possible, since a push is taken as the commits that it has. Only tables that were made or changed here can have them, so
no database of Dolt's own is refused.

Not covered: a table that Dolt also renamed, a push that creates the database, and a mirror. A `TIME` becomes `TIME(6)`
in the same way; that loses no value and refuses none, and is accepted.

**Test.** `TestAPushKeepsTheAttributesOfANumber` in `internal/dolt/remote/attributes_test.go`, which fails without the
fix.

**Cost.** The schema of such a table cannot be changed in Dolt. Each push reads a merge base, and the schemas of the
tables that it changes.
