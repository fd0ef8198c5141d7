# MySQL's `mysqldump --all-databases` is refused

- **Grade:** 3
- **State:** open

**Found by** a model-run review of [the fix of its empty dump.](dump-of-all-databases-is-empty.md)

**How it showed.** The tool ends with error 1235. The option is an everyday one, so it should work. `--databases` with the names does,
and so does `mariadb-dump --all-databases`.

**Cause.** The tool dumps nothing unless it sees a database called `mysql`.

**Fix.** None was tried. The server could pretend an empty one to that tool, but each dump would then create it wherever it is loaded.

**Test.** An expected failure in `TestMySQLsDumpOfAllDatabasesIsRefusedIfItWouldBeEmpty`. It also fails if the refusal goes without a
cure.

**Cost.** None, since there is no fix.
