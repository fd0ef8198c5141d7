# `CREATE TABLE ... LIKE` copies a schema that an earlier entry has changed

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** A copy lacked a column that was added before it in the log. A view that was logged after a `DROP
COLUMN` was broken from the start.

**Cause.** A definition that a statement only read was not in its footprint.

**Fix.** A `CREATE` protects the schema of each table that it finds, and the views if it finds one. It runs again if
they have changed.

**Test.** `TestACreateRunsAgainIfADefinitionThatItReadHasChanged`.

**Cost.** None.
