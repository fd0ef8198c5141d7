# `mysqldump --all-databases` writes no database, and ends with success

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of primaries and backups. 49fb151c has it too.

**How it showed.** MySQL 9.6's tool wrote only its header and "Dump completed". `mariadb-dump` was right.

**Cause.** It holds all databases back until it has seen one called `mysql`, and there is none here.

**Fix.** A refusal. That tool's `SHOW DATABASES` gets error 1235, which names `--databases`, unless such a database exists (`server/dumptools.go`).

**Test.** `TestMySQLsDumpOfAllDatabasesIsRefusedIfItWouldBeEmpty` in `internal/sql/server`, seen to fail, and both real tools.

**Cost.** The option [still does not work](mysqldump-refuses-all-databases.md) with that tool.
