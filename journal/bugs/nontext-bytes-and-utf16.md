# Beside a text column, a literal's bytes that are no text are treated otherwise than in MySQL

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** `name < X'FF'` compared bytes, and `CONCAT(name, X'FF')` and `REPLACE(name, CHAR(160), ' ')` could give broken UTF-8.
MySQL 9.6 gives error 3854. Ten queries of `utf16` and `utf32` columns showed no difference. The same note named [`TIME` among
dates](time-among-dates-differs.md).

**Cause.** [The rule](bytes-of-a-function-beat-a-column.md) made an exception of such literals, and did not look at what `REPLACE`,
`INSERT`, `LPAD` and `RPAD` cut out or put in.

**Fix.** The exception is gone, and those bytes are read in the text's character set. Where `name = X'FF'` or a `LIKE` looks up a column
that leads an index, no row is found (`derive/nontextkeys.go`). MySQL does so for `=`, and for `LIKE` in some plans.

**Test.** `TestALiteralsBytesThatAreNoTextAreRefusedBesideAText` and `TestAnIndexHasNoRowForBytesThatAreNoText` in `internal/sql/compat`.

**Cost.** A query that means to compare bytes must say `BINARY name`.
