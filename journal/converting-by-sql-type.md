# Converting values by their SQL types

## The problem

`CRC32` refused a `BLOB`, a `TIME` could not become a `VARCHAR`, and a new first member of a `SET` changed the stored values.
These looked like three faults. To see how many more there were, a generator put columns of 20 types into about 120 forms of call and
operator, and asked MySQL 9.6 too. Of 11,900 queries, 1,894 differed, in 109 forms. About 190 of those were only that MySQL 9.6
has no `MD5` or `SHA1`. The rest included `BIGINT` sums that wrapped around, `RPAD` cutting a character in two, and an `ENUM` that `IF` turned into its number.

They had one cause. The engine converts a value by its Go type, which cannot tell an `ENUM` from an integer, a `BLOB` from `0x41`, or a `DATE` from a `DATETIME`.

## What we chose

Wrapping the arguments of the engine's functions would have mended the conversions, but not the bodies, which count bytes and lose
digits. So we did not build that. Package `coerce` converts by SQL type, and the functions are short definitions on top of it.
The first run of this design differed in 369 of 17,550 queries. Most of those were `TIME` printed with six places, `CHAR` keeping its padding, and `-0`.

Operators and casts are not looked up by name, and a hook that runs after planning cannot change a result's type. So the parser restates
them as calls, which print as they were written, since a table's definition is stored as it prints.

For `ALTER TABLE`, the engine gets a table that copies its own rows and then seems empty. Converting the rows on their way to the engine
would not do: it converts each again, by the type of the column that stood in the new place.

## What failed

- All our calls have one Go type, and the planner finds an index on an expression by Go type. An index on `c1 + c2` then answered for
  `c1 * c2`. The engine's own suite caught it. A method `Operator` tells them apart; the wrapper that limits the size of results lacked it too.
- Giving every computed decimal 65 digits made the engine panic where it merges the types of `VALUES`. Digits are now counted.
- `SHOW INDEX ... WHERE` was first restated as a query of `information_schema`, which found nothing for another branch.
  A `WHERE` over a derived table was then moved inside it, even past a `LIMIT`. It is now a `HAVING`.

## Where we differ from MySQL 9.6 on purpose

It rounds a quotient before computing further: `1/3*3` is 0.9999, and `(14620/9432456)/(24250/9432456)` is 0.57692308. We give 1.0000 and 0.60288653,
as the engine did, and as its suite expects. Following 9.6 would have taken digits from programs that work today.

## Left open

Trailing spaces still count under the collations that MySQL pads. Trimming both sides of each comparison would take the index from every join on such
a column, and trimming only in scans would make an answer depend on its plan. Neither mends unique keys, whose order is Dolt's.

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

An integer column and a text of digits, such as `doc->>'$.id'`, are compared by their exact values, where MySQL compares some such pairs as
doubles. A `/*!NNNNN ... */` comment is run up to version 9.6.0, and a `/*M! ... */` never.

Functions, operators and casts convert their arguments as MySQL does: an `ENUM` or a `SET` is its name among texts, and
a date is its digits among numbers. Integer arithmetic that overflows gives error 1690, and a value that its column
cannot hold gives error 1264. A quotient keeps its further places inside an expression, so `1/3*3` is 1.0000, as MySQL's
manual describes and its version 8.4 does; 9.6 rounds the quotient first, as `ROUND(a / b, 4)` does. A comparison takes
the result as it is shown. Bit operators refuse binary strings, and `FORMAT` knows the locales `en_US`, `en_GB`, `da_DK`,
`de_DE`, `ja_JP` and `zh_CN`.

A `FLOAT(M,D)` or `DOUBLE(M,D)` gives its places to what is computed from it, so 19.99 times 3 is compared and shown as
59.97. As in MySQL, a prepared statement gets all the digits, and `BETWEEN` and a list of several items go by them too.

Regular expressions know the letters and digits of all scripts. Backreferences, lookarounds, nested brackets, and `\b`
on a text beyond ASCII are refused. So is a function whose answers have not been compared with MySQL's, such as
`GTID_SUBTRACT`, `VALIDATE_PASSWORD_STRENGTH` and `VECTOR_TO_STRING`, with error 1235.

`INSTR` and `LOCATE` refuse to search a text for bytes that are not UTF-8. A new formula or check cannot match bytes with a text of another
character set by `STRCMP`, `LOCATE` and the like; cast the text to `BINARY`.

### Parameters

| Sent as | A parameter is |
|---|---|
| a number, a date or a time | a value of that type, like `DATE '2024-01-31'`. Beside a `TIME`, a `DATETIME` is its time of day |
| a text | a number or a date where it stands among those, as in `LEAST(stock + ?, ?)` or `SET total = ? * ?`. It keeps all its digits beside an integer or a `DECIMAL` |
| a `BLOB`, or a text that is no UTF-8 | bytes. Beside a text they are read in its character set |

The same holds for the variables of `EXECUTE ... USING`. In a `LIMIT`, NULL is 0.

### Where MySQL has two answers

MySQL 9.6 contradicts itself in these cases, so only one of its answers can be matched.

| Case | MySQL | Here |
|---|---|---|
| `INTERSECT` or `EXCEPT`, if only the second query can give `NULL` | `SELECT 'a' INTERSECT SELECT NULL` gives `a`, and no row with the queries swapped | `NULL` matches only `NULL` |
| `FIND_IN_SET` | misses a variable in a `latin1` column that equals it | goes by the collation |
| A text column that holds `'2024-01-02 10:00'`, beside a `DATE` column of that day | equal in a scan, and unequal in a row that is found by its primary key, in a join too | equal |
| The JSON string `"15"`, or `true`, as a number | 15 or 1, but 0 if it comes out of `COALESCE` or `IFNULL` | 15 or 1, except that `BETWEEN` answers as in MySQL |
| 19.99 in a `FLOAT(8,2)`, sought outside its `UNION` with a `DOUBLE` | found if the optimizer moves the condition into the `UNION` | found by a `WHERE` on that column, unless the `UNION` has a `LIMIT` |

### Values that are spelled differently

These have the same value as in MySQL, and are printed in another way.

| Value | Here | In MySQL |
|---|---|---|
| `PI()` | `3.141592653589793` | `3.141593` |
| A `FLOAT` column | all the digits that tell it apart, such as `1234567` | six digits, such as `1234570` |
| A `FLOAT(M,D)` or `DOUBLE(M,D)` column | the fewest digits that tell it apart, such as `1.5` | with `D` places, such as `1.50` |
| Such a column in a `UNION` with a text | rounded to `D` places, such as `48.856613` | as many digits as fit, such as `48.8566132` |
| The `MIN` or `MAX` of a `FLOAT` column in each group or in a subquery, as a text | `0.1` | that or `0.10000000149011612`, by the plan |
| A plain `FLOAT` in a `UNION` with a text | `0.1` | as many digits as fit, such as `0.1000000015` |
| A `FLOAT` column that is copied to a `TEXT` or a `BLOB` | as for a `VARCHAR`, such as `1.100000023841858` | six digits, such as `1.1` |
| A `BIT` in a document | its number | a text in base64 |
| `IF` or `CASE` between a `BIT` and a number | the number, such as `65` | its bytes, such as `A` |
| A time with a fraction, as a text | six digits, or none if they are all 0 | as many digits as its type has, which is six for a parameter |
| `@@time_zone`, until it is set | `+00:00` | `SYSTEM` |
| A `TIMESTAMP`'s `column_default` in `information_schema` | in the session's zone, as in `SHOW CREATE TABLE` | not in the session's zone |
