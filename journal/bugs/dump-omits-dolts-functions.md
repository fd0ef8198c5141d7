# A dump omits Dolt's stored functions, and some procedures, in silence

- **Grade:** 1
- **State:** fixed

**Found by** a model-run reading of Dolt's source.

**How it showed.** On a mirror with a table `dolt_user_functions`, `mysqldump --routines`, `mariadb-dump --routines` and `mydumper -R` exited with 0,
and had no function. They also left out a procedure that Dolt 2.3.0 had made under `ANSI_QUOTES`.

**Cause.** Dolt keeps functions in that table from 2.8.5 on, and nothing read it. The engine's `information_schema.routines`, from which a dump learns
what there is, also passes over a procedure that it cannot plan in the session's SQL mode. And its `SHOW CREATE PROCEDURE` gave an empty SQL mode, under
which a name in double quotes would load as a text.

**Fix.** `engine/routines.go` lists both. `SHOW CREATE FUNCTION` and `SHOW CREATE PROCEDURE` give the stored text and its SQL mode. A function is
still not run.

**Tried.** To list functions, and refuse `SHOW CREATE FUNCTION`. `mysqldump` and `mariadb-dump` then failed clearly, but `mydumper` ended with a
segmentation fault and no message.

**Other tables.** Between Dolt 2.3.0 and 2.9.1, this is the only addition to its stored system tables and its reserved tags. The other new names that
begin with `dolt_` are those of procedures, functions, an index and a variable.

**Test.** `TestADumpOfRoutinesHasDoltsStoredFunctions` and `TestAProcedureIsListedWhateverSQLModeItWasWrittenIn` in `internal/sql/server`, seen to fail
without the fix. The three programs were run on a mirror of the same stand-in, a table with the columns that Dolt's source gives. No Dolt that writes
that table was run.

**Cost.** For these routines, what only the parsed text would tell is NULL in `information_schema.routines`, such as the definer and the type of the result.
`information_schema.parameters` lacks them.
