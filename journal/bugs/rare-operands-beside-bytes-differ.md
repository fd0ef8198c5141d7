# A few comparisons with bytes or documents, and texts of mixed branches, differ from MySQL

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes of values. 34803198 has them too.

| How it showed | Cause | Fix |
|---|---|---|
| `UPPER('ab') = x'6162'` was true | The literal took the collation of any text beside it | Outside a definition it does so only for a column, and package `derive` decides the rest |
| `an_enum = BINARY 'AB'` matched `ab` | The engine sought the bytes among the members | The member is cast to bytes, in a new definition too. That is refused in `BETWEEN`, `CASE` and `NULLIF` |
| The document `"15"` was not `BETWEEN 2 AND 20` | MySQL reads a document there as a number, or else as its quoted text | It is a number beside one, and otherwise refused (`typing/documentbounds.go`) |
| A document equalled the bytes of its text | The engine parsed them, and MySQL puts them after all documents | Refused |
| `CONCAT(IF(c, a_float, a_float_7_3))` lacked the places, and so did a `DECIMAL` beside a float | Branches kept their own spelling only if all had places | Each keeps its own (`typing/floattexts.go`). A new formula is stored with `CONCAT` of each |

`CONCAT(MAX(NULLIF(f, 0)))` came right with [another fix](derived-subquery-float-has-more-digits.md).

**Test.** `TestBytesWinOverComputedConstantsAndMembers`, `TestADocumentIsANumberBetweenNumbersAndRefusedBesideTextsAndBytes` and
`TestEachBranchAmongFloatsIsSpeltByItself` in `internal/sql/compat`.

**Cost.** `doc->'$.day' BETWEEN '2024-01-01' AND '2025-01-01'` gave the rows that its writer meant, where MySQL gives none. It now gets error 1235,
and needs `->>`. A definition still compares it as documents. So does one with a `BIGINT` among numeric bounds, since a sum would round that.
`CREATE TABLE ... LIKE` of an older table that compares an `ENUM` with bytes is refused. Its `SHOW CREATE TABLE` text loads.

What still differs is [an open bug](rarest-spellings-differ.md).
