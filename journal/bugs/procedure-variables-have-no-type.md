# A stored procedure's variables lose their values, and some of its handlers never run

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of procedures with MySQL 9.6, at 41a8bc7.

**How it showed.** `DECLARE s TEXT DEFAULT NULL` held `&{}`, a `DATE` read as `2020-01-02 00:00:00 +0000 UTC`, 5 in a
`VARCHAR` as `%!s(int8=5)`, and 0.1 + 0.2 in a `DECIMAL` was not 0.3. A variable without a default was 0. A handler
whose statement was a `BEGIN ... END` did nothing.

**Cause.** go-mysql-server's interpreter stores a value, or the syntax of a default, without converting it, and prints
it with Go's formats when it is read. It runs only the first operation of a handler, and looks for variables in only
some clauses.

**Fix.** That interpreter is no longer used. The files of `internal/sql/engine/storedproc`
run the procedure's syntax. An assignment converts as one to a column does, and a query reads a variable as a
literal of its type.

Correcting the engine's from outside was weighed. Values could be converted as its queries return them, but it does not
say which variable a handler's statement assigns, and nothing outside it can make it run a handler's block.

**Test.** Those in `internal/sql/server/procedures_test.go`, whose answers are MySQL's. Without the fix two
fail, and that of handlers never ends.

**Cost.** A procedure that counts on Dolt's zero in a variable without a default now finds NULL, as it would in MySQL. A
cursor reads all its rows when it is opened. A variable of a spatial or vector type gets error 1235.
