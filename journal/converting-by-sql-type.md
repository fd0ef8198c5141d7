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
