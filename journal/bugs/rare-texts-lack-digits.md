# A chosen float and a `DATETIME` parameter have fewer digits in a text than in MySQL

- **Grade:** 2
- **State:** fixed

**Found by** a model-run [test of leads](../leads-values.md), at d7880a28.

**How it showed.** `CONCAT(COALESCE(NULL, a_float))` was 0.1, and 0.10000000149011612 in MySQL. `a_text LIKE ?` with a `DATETIME` found
`2024-01-02 00:00:00`, where MySQL looks for that with `.000000`.

**Cause.** MySQL spells the result of `COALESCE`, `IFNULL`, `LEAST` and `GREATEST` as a double, and such a parameter with six digits.

**Fix.** Such a float is spelt so where a function, a cast, a JSON key or `LIKE` takes it (`typing/chosenfloats.go`). It is followed through
`MIN`, `MAX`, `NULLIF`, the branches of `IF` and `CASE`, and a derived table that MySQL would merge. As there, the result of a subquery counts as
chosen too, and so does the `MAX` of a whole table. A derived table's `IF` between a chosen float and a plain one is refused in a text. A new
formula is [stored with a cast](new-formula-differs-from-query.md).

The parameter is a `DATETIME(6)` anywhere inside a function of texts, unless it is cast itself (`parameters/places.go`).

Over 400 such statements were compared with MySQL 9.6. Those that still differ in digits are the spellings of a `TIME` and of a `UNION` of a
float with a text, which [Types](../../docs/reference/types.md) lists, and a `DATE` parameter that a function first makes a `DATETIME` of, as in
`CONCAT(TIMESTAMP(?))`. That has no fraction here, and `.000000` there.

**Test.** `TestAChosenFloatIsSpeltWithTheDigitsOfItsDouble` and `TestAnAggregateOfChosenFloatsIsSpeltAsTheyAre` in `internal/sql/compat`, and
`TestADatetimeParameterThatIsReadAsATextHasSixDigits` in `internal/sql/server`.

**Cost.** Such texts are longer than under 49fb151c. Each plan is walked once more.

What still differs is [an open bug](rarest-spellings-differ.md).
