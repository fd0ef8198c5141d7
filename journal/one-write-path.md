# One write path

At 9cc68fa go-mysql-server ran `INSERT`, `UPDATE`, `DELETE` and the row copies of `ALTER TABLE`. Six corrections wrapped
its expressions to mend single conversions, while `LOAD DATA`, merges and cascades had code of their own. Some thirty
bugs came from that: a value was converted without its type, a generated column or a check saw it before it was
converted, or a joined `UPDATE` took a rule from the wrong table.

| Option | For | Against |
|---|---|---|
| More corrections around the engine's iterators | small steps | The order of conversion, generation and checks is fixed inside the iterators, as are the counts and the insert id. Each route needs each correction again |
| Let the engine run, and compute everything again in the table's editor | every route passes the editor | The editor gets values that are converted already, and never sees a row that the engine has wrongly refused or taken for unchanged |
| Plan writes ourselves as a `SELECT` of keys and values | the engine sees no write at all | Names, privileges, `ORDER BY` and `LIMIT` would need a second binder |
| **Keep the engine's plan, and run the write ourselves** | one place for each rule, and the binder stays | The engine still builds expressions that nobody evaluates, and must be kept from refusing a joined `UPDATE` over them |

So `table/statement.go` runs only the part of the plan that finds rows. `compat.Destination.Fit` converts a value,
knowing the type that it comes from. A table's `coder` applies defaults, `ON UPDATE`, generated columns and checks, for
statements, loads, cascades, rewrites and merges alike. `ALTER TABLE ... MODIFY` keeps its own conversion of the changed
column, since MySQL's differs there too.

A generated value is computed again only if one of its inputs changes, because a formula may depend on the session.

A statement that needs a table's defaults or formulas now parses them twice, once in the engine and once in the coder.

## Stored expressions

| Option | For | Against |
|---|---|---|
| Store the text as it was typed | nothing is lost | The same table would have another schema than in Dolt, `SHOW CREATE TABLE` would depend on the session's quoting, and a renamed column could not be followed |
| Mend each known misprint | keeps Dolt's text | Unknown misprints stay silent |
| **Mend the known ones, and refuse a text that does not parse back to the same tree** | both | A rare expression is refused, such as `CHAR(n USING latin1)` |

An expression that an earlier release stored with another meaning keeps that meaning, since what was typed is gone.
