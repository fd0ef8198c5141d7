# LIKE and BETWEEN misread bytes, and a binary load stores the wrong answers

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of loads. The queries are wrong at 49fb151c too. The loads were right there, so they are a regression.

**How it showed.** `CAST(word AS BINARY) LIKE 'y%'` was 1 for `Yes`, where MySQL 9.6 gives 0. In a select list, a `VARBINARY` or `BLOB` of `12` was not
`BETWEEN 2 AND 20`, though it was in a plain `WHERE`. The `SET` clause of `LOAD DATA ... CHARACTER SET binary` stored both wrong answers.

**Cause.** Not traced for the queries. See `forcesBytes` (`typing/binaryoperands.go`), and `betweenAsNumbers` (`typing/comparednumbers.go`), which leaves bytes
between two numbers to the engine. Since 08c4307f, a binary load casts each variable to bytes.

**Fix.** None was tried.

**Test.** The expected failure `TestBytesHeedCaseInLikeAndAreANumberBetweenNumbers`.
