# LIKE and BETWEEN misread bytes, and a binary load stores the wrong answers

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of loads. The queries are wrong at 49fb151c too. The loads were right there, so they are a regression.

**How it showed.** `CAST(word AS BINARY) LIKE 'y%'` was 1 for `Yes`, where MySQL 9.6 gives 0. In a select list, a `VARBINARY` or `BLOB` of `12` was not
`BETWEEN 2 AND 20`, though it was in a plain `WHERE`. The `SET` clause of `LOAD DATA ... CHARACTER SET binary` stored both wrong answers.

**Cause.** `LIKE` took its collation from the engine, to which computed bytes yield to a literal. The correction that reads bytes as digits knew
each comparison but `BETWEEN`. Since 08c4307f, a binary load casts each variable to bytes.

**Fix.** In a query, a `LIKE` with bytes on either side compares bytes (`functions/like.go`), since package `derive` has made a text of any that
yield. `BETWEEN` goes by its two comparisons (`typing/operandkinds.go`). A literal such as `x'41'` no longer yields to a literal text. A new
formula is stored with `BINARY` or `+ 0`, and an older one keeps its values.

**Test.** `TestBytesHeedCaseInLikeAndAreANumberBetweenNumbers` in `internal/sql/server`, and `TestANewFormulaComputesWhatAQueryDoes`.

**Cost.** An index on a virtual `bytes BETWEEN 2 AND 20` refuses the rows for which Dolt computes the wrong answer.
