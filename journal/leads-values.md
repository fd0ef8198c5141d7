# Leads about SQL's answers

Each was tried, model-run, on the program of d7880a28, beside MySQL 9.6 where that has the construct.

| Lead | What was run | Outcome |
|---|---|---|
| A file that mixes LF and CRLF | Loads that end in a text, a number and an `ENUM` | After a text the CR stays, as in MySQL. The others were [a bug](bugs/mixed-line-ends-fail-load.md) |
| `BIT_OR` over a window | Also on 49fb151c | [A bug](bugs/bit-aggregates-refuse-windows.md), but no regression |
| An indexed text beside a date parameter | 11 statements, with a `DATE` and a `DATETIME` | MySQL's rows, where 49fb151c had others. Only `LIKE` with a `DATETIME` of midnight [found a row that MySQL did not](bugs/rare-texts-lack-digits.md). [Lists were slow](bugs/date-parameters-scan-text-index.md) |
| The audit of indexes beside virtual columns | 138 tables, written by either release, strictly or not, and searched after a restart | None was refused. Reading the code showed [a bug](bugs/audit-computes-other-columns.md) |
| `@@warning_count` and `@@identity` | Queries | [A bug](bugs/diagnostics-are-missing.md) |
| `INSERT ... SET k = 20, v = k + 1` | Writes | [A bug](bugs/insert-cannot-read-its-row.md) |
| The origin of an aliased column | The descriptions of 11 results | [A bug](bugs/aliased-result-has-no-origin.md) |
| `GREATEST`, `JSON_TABLE`, `YEAR`, `INTERVAL`, bits, members of subqueries, sums over two revisions | Queries | [Bugs](bugs/rare-expressions-differ.md) |
| The places of floats, `NOW(3)`, a view's columns | Queries | [Bugs](bugs/types-differ-by-statement.md) |
| `CONCAT(COALESCE(NULL, a_float))` | A query | 0.1, where MySQL spells all digits of the double. [A bug](bugs/rare-texts-lack-digits.md) |
| `dolt_blame_T` with a key called `email` | Queries | `*` works. The name itself is refused as ambiguous, since the table has it twice |
| `KILL` during a parse | A `DELETE` of 2 MB | [A bug](bugs/parse-not-interruptible.md) |
| Generated SQL | 32,135 judged statements, after these fixes | One difference, in which MySQL misorders `IN` with `ORDER BY ... DESC LIMIT` |
| Seeds 500057, 500194 and 600137 | Again, with 200 s for a statement in place of 5 | Each ends within 41 s, with MySQL's answers. They are slow, not stuck: a view joined to itself twice, a lateral join in a correlated subquery, and a join of six tables with a `NOT IN` |
