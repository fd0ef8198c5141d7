# The collation that a client names at login is ignored

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a model-run comparison with MySQL through the command-line clients, at db34dfc.

**How it showed.** In a case-insensitive database, `DELETE FROM shifts WHERE DAYNAME(day) <> 'friday'` deleted the Fridays too.
After `SET NAMES utf8mb4` it kept them.

**Cause.** A login gave the session only its character set. A client that sends no `SET NAMES`, as both command-line clients and
Go's driver do not, kept the server's binary collation. The comparisons with MySQL all set a collation, and so could not see it.

**Fix.** The login's collation becomes `collation_connection`, again after a reset. A login with `utf8mb3` or `ascii` still gets
`utf8mb4`, with the collation of the same name: under `utf8mb3` a `CAST` would turn an emoji into `?`.

**Test.** `TestTheCollationOfALoginIsTheConnections` in `internal/sql/server`.

**Cost.** For such clients two literals now compare as in MySQL, mostly without regard to case. A column still decides beside a
literal.
