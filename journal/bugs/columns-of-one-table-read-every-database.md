# Asking for one table's columns lists every database

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19.

**How it shows.** A query of `information_schema.columns` that names a database and a table takes 29 ms beside 1,000 databases, and 4 ms without.

**Cause.** `someDatabases` in `sql/engine` lists all names, with one seek for each, and only then picks those that the `WHERE` allows. The time was not profiled.

**Fix.** None was tried. The `WHERE` ignores letter case and accents, so a look-up of the given spelling could miss a database. It needs the search that
[`CREATE DATABASE` lacks](create-database-is-quadratic.md), or a list that the store keeps.

**Test.** `TestTheColumnsOfOneTableAreFoundWithoutListingAllDatabases` in `internal/sql/server` has the expected failure.
