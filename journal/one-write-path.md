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

So `table/write/statement.go` runs only the part of the plan that finds rows. `compat.Destination.Fit` converts a value,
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

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

| Feature | What is supported |
|---|---|
| Types | all of MySQL's but `ZEROFILL`, with `JSON`, spatial types and `VECTOR`; Dolt's older and newer encodings of large values |
| Keys | primary, none, unique, secondary, composite, prefix, spatial, on generated columns or expressions, and [foreign keys](../docs/reference/tables.md#foreign-keys) |
| Columns | defaults, `ON UPDATE`, stored and virtual generated columns, checks, `AUTO_INCREMENT`, collations |
| `ALTER TABLE` | columns, indexes, checks and the primary key. Adding a nullable column at the end, renaming one or lengthening a `VARCHAR` leaves the rows alone; other changes to columns rewrite the table |
| Views | kept in `dolt_schemas`, with each `*`, `NATURAL` join and bare name spelt out, so that a new column does not change a view's meaning. One that Dolt or an earlier release made keeps its text, so its `*` gains new columns and its names may bind anew, until you `CREATE OR REPLACE` it. A view that is made in another database than the current one must name the database of each table. An `ALTER TABLE` that would bind one of its names anew spells them out first |

[Spatial data](../docs/reference/types.md#spatial-data) says which searches use a spatial index. A prefix index under a collation such as
`utf8mb4_0900_ai_ci`, or for a range, narrows the search by a quarter of its length only, since its prefixes are cut by
bytes. For that reason a unique prefix refuses, with error 1235, a row that differs from another within so many
characters but not within so many bytes, or that equals another but has another prefix, as `'strasse'` beside `'straße'`.
A unique index on a whole `TEXT` or `BLOB` column is enforced, but a search on it scans the table.

`UPDATE` and `DELETE` use the indexes that a `SELECT` with the same `WHERE`, `ORDER BY` and `LIMIT` would. Any of them
uses one index for each table, so `WHERE id = 1 OR name = 'a'` scans it, and a range on one index with `ORDER BY`
another reads the whole range.

Tables have no partitions. The `PARTITION BY` of a `CREATE TABLE` is skipped, so that a dump loads. Any other statement
that names or changes partitions gets error 1235.

### Changing a table

`ALTER TABLE ... MODIFY` converts each value, or fails and changes nothing. So does `CONVERT TO CHARACTER SET`, which
changes every text column and rebuilds its indexes. The members of an `ENUM` or a `SET` keep their names when others are
added, moved or removed.

The clauses of one `ALTER TABLE` are judged by the table that they end in. So one statement can move the primary key to
or from an `AUTO_INCREMENT` column, or replace the index of a foreign key. Each clause that rewrites the table does so
on its own. Dropping a column of the primary key leaves the rest of that key, which must then be unique. A column that a
check reads cannot be renamed, and a generated column can read only the generated columns before it.

Unlike in MySQL, a new `NOT NULL` column without a default is accepted if it is a date or a shape. The rows get a zero
date, or the shape's zero, such as `POINT(0 0)`.

These get error 1235:

- A few conversions, such as from a number to a date, and `CONVERT TO CHARACTER SET binary`. Add a column, and fill it
  with an `UPDATE`.
- An `ALTER TABLE` that gives a column a name and changes another of that name, as a swap does.
- An `ALTER TABLE` that drops a column of a key or an index and adds it again. Use two statements.
- A member of an `ENUM` or a `SET` that has a backslash.
- `ZEROFILL`, `VISIBLE` or `INVISIBLE` on a column, and `ALTER CHECK`. Drop such a check, and add it again.
- `ALTER TABLE ... ORDER BY`, a foreign key with `MATCH`, and a `REFERENCES` that names no columns.
- `MEMBER OF` in a default, formula, check or index. Write `JSON_CONTAINS`.
- A default, formula or check that Dolt's format would store with another meaning, such as `CHAR(200 USING latin1)`.
- A `CREATE TABLE ... SELECT` that declares anything but the query's first columns, in their order. Create such a table
  first, and fill it with `INSERT ... SELECT`.

### Writing rows

Every kind of write converts its values first, and then applies defaults, `ON UPDATE`, generated columns and checks. A
generated value is computed again only when one of its inputs changes, also in a merge. The texts in a formula or a
check have the collation `utf8mb4_0900_bin`, whatever the connection's is. `IGNORE` stores the nearest
value that a column holds. A value of an `INSERT` may read its own row, as in `SET k = 20, v = k + 1`, though not from a
subquery. These get error 1235:

- Such a value that reads a generated column, or a default that is computed.
- An upsert whose row meets two different rows through two unique keys, unless the primary key or `NOT NULL` ranks one
  first. MySQL would go by the order of their declaration, which is not kept.
- `DEFAULT(column)` anywhere but as that column's whole value.
- In a table without a primary key: an `UPDATE` of it under two aliases, and a write to the optional side of an outer
  join while it has a row of only NULLs.

In a joined `UPDATE`, an assignment sees the new values of the first table's columns that are assigned before it, and
otherwise the old values. MySQL promises no order there, and goes by its plan.

### Indexes on virtual columns and expressions

Dolt computes the keys of such an index with its own functions, some of which answer otherwise than MySQL's. A clone
must be able to find and remove every key, and so must RelayChain in a table that Dolt wrote. Two rules follow from
that.

- A write fails with error 1235 if it adds or removes a row for which Dolt would compute another key. Drop the index,
  and index a `STORED` column instead.
- The index is searched only if the two always agree on its expression. That holds for `+`, `-` and `*` on integers, for
  `LOWER`, `UPPER`, `CONCAT` and `MD5` of `utf8mb4` texts, and for `YEAR`, `MONTH`, `DAY` and `DATE`. An index on
  `doc->>'$.member'` is searched for equality with an ordinary text. Any other search scans the table.
  So does one of an expression whose column has since got another collation by `MODIFY`, until the index is made again.
