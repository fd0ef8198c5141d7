# A chosen float and a `DATETIME` parameter have fewer digits in a text than in MySQL

- **Grade:** 2
- **State:** open

**Found by** a model-run [test of leads](../leads-values.md), at d7880a28.

**How it showed.** `CONCAT(COALESCE(NULL, a_float))` was 0.1, and 0.10000000149011612 in MySQL. `a_text LIKE ?` with a `DATETIME` found
`2024-01-02 00:00:00`, where MySQL looks for that with `.000000`.

**Cause.** MySQL spells the result of `COALESCE`, `IFNULL`, `LEAST` and `GREATEST` as a double, and such a parameter with six digits.

**Fix.** In part. Those calls are spelt so where a function, a cast or `LIKE` takes them (`typing/chosenfloats.go`), and a new formula that
would differ is refused. The parameter has its digits in `LIKE`, `CONCAT`, `REPLACE` and a choice among texts.

Left are a float that passes an aggregate or a derived table on its way, and the parameter in `LEFT`, `LENGTH` and other functions that give it
no type. Through a derived table MySQL has both answers, by whether that has a `LIMIT`.

**Test.** `TestAChosenFloatIsSpeltWithTheDigitsOfItsDouble` in `internal/sql/compat`. `TestAnAggregateOfChosenFloatsIsSpeltAsTheyAre` beside it is an
expected failure, and so is the end of `TestADatetimeParameterThatIsReadAsATextHasSixDigits` in `internal/sql/server`.

**Cost.** Such texts are longer than under 49fb151c.
