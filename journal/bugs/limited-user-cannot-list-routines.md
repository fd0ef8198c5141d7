# A user who may not read some default branch cannot list routines

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** `SHOW PROCEDURE STATUS` and `information_schema.routines` gave 1227 in every database.

**Cause.** The engine's table of routines opens each listed database by name.

**Fix.** A statement that lists databases gets an empty one where the default branch is out of reach.

**Test.** `TestAUserWhoMayNotReadADefaultBranchCanListRoutines` in `test/operations`. It fails on the program of
9cc68fa.

**Cost.** None.
