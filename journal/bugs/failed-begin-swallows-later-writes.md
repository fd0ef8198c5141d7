# A `BEGIN` that fails leaves a transaction open, which swallows later writes

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of interrupted statements, at 49fb151c.

**How it showed.** `BEGIN` got error 1317 from `KILL QUERY`, or 3170 near `memory_limit`. Later autocommit inserts got
OK, and vanished with the connection. `COMMIT AND CHAIN`, `FLUSH TABLES WITH READ LOCK`, `SET TRANSACTION`, `DEALLOCATE`
and `GET_LOCK` also took effect and then failed.

**Cause.** The session did the work of these statements, and then had the engine plan and run them, which can fail.

**Fix.** A statement that only begins or ends a transaction no longer reaches the engine. A `SET` cannot be interrupted
once its values are checked. A statement that fails gives back the named locks that it took.

**Test.** `TestAnInterruptedStatementLeavesItsSessionAsItWas` stops 35 kinds of statement, in six states of the session,
at every place where they look at their context.

**Cost.** None.
