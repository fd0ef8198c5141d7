# Characters with several weights, or none

## The problem

Under MySQL's Unicode collations `'ß'` equals `'ss'`, and a combining accent is ignored. The engine and Dolt's keys give each character one
weight. The order of stored keys is Dolt's format, and cannot change.

## What was built, and taken out

The commit "Try respelling texts under the Unicode collations" has it, and the next one removes it.

It replaced each such character by ordinary ones before a comparison, so that other texts kept their path. The tables were recorded from
MySQL 9.6's `WEIGHT_STRING`, for `0900_ai_ci`, `unicode_ci` and `unicode_520_ci`. With them, the engine's weights put all 194,560 characters below
U+30000 in MySQL's order, under each of the three. Comparisons, `IN`, hash joins, groups, sorts, windows, `LOCATE` and fast lookups then agreed
with MySQL in 25 written cases a collation. Its speed was not measured.

Searches of an index were left as they were, on the guess that fewer wrong answers were a plain gain. That was wrong.
`TestIndexesAnswerAsScansDo` failed: one join gave 329 rows by a scan, and 281 through an index. Adding an index would have changed what a
`DELETE` removes, which is worse than one rule that differs from MySQL's. The test was kept, and the change was not. Two queries with answers recorded from
Dolt differed too, and were not looked into.

## What an index would need

These were ruled out by reasoning; none was built or timed.

| Option | Why not |
|---|---|
| Search every spelling | An ignorable character may follow any prefix, and an expansion may replace most letters. That is about 2n + 1 searches for n characters, for each lookup and each new unique key |
| Use no index on such a column | `0900_ai_ci` is MySQL's default, so most dumps would lose their indexes on texts |
| Refuse to store or to compare such characters | A map of Germany has `Straße` in most rows |
| Remember, by a node's hash, whether its subtree has such a text | Ordinary tables would keep their speed after one full read of each index. The others still need one of the options above, and unique keys, foreign keys and merges must follow. It is the most promising, and was not tried |
| Search the spellings of `ß`, `æ` and `œ` alone, for a constant | It is the same with and without an index, and mends the everyday lookup. But a primary key takes both `Maße` and `Masse` today, as Dolt's does, so a `DELETE` by one key would remove two rows. Unique keys would have to refuse the second spelling first, and joins and groups would still differ |
| Refuse a comparison that is wrong | Only a scan meets the row that it would miss. An index passes it by, so the refusal would depend on the plan |

So the manual lists this as a known wrong answer.
