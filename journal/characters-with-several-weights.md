# Characters with several weights, or none

## The problem

Under MySQL's Unicode collations `'ß'` equals `'ss'`, and a combining accent is ignored. The engine and Dolt's keys give each character one
weight. The order of stored keys is Dolt's format, and cannot change.

## What was built, and taken out

The commit "Try respelling texts under the Unicode collations" replaced each such character by ordinary ones before a comparison. The tables
were recorded from MySQL 9.6's `WEIGHT_STRING`, for `0900_ai_ci`, `unicode_ci` and `unicode_520_ci`. With them, the engine's weights put all
194,560 characters below U+30000 in MySQL's order, under each of the three.

Searches of an index were left as they were, on the guess that fewer wrong answers were a plain gain. That was wrong.
`TestIndexesAnswerAsScansDo` failed: one join gave 329 rows by a scan, and 281 through an index. Adding an index would have changed what a
`DELETE` removes, which is worse than one rule that differs from MySQL's.

## Options for an index

Only the last was built.

| Option | Why not |
|---|---|
| Search every spelling | An ignorable character may follow any prefix, and an expansion may replace most letters. That is about 2n + 1 searches for n characters, for each lookup and each new unique key |
| Use no index on such a column | `0900_ai_ci` is MySQL's default, so most dumps would lose their indexes on texts |
| Refuse to store or to compare such characters | A map of Germany has `Straße` in most rows |
| Remember, by a node's hash, whether its subtree has such a text | It needs one full read of each index, and a table with such texts still needs another option. It would let the other tables keep their index for `ORDER BY` |
| Search the spellings of `ß`, `æ` and `œ` alone, for a constant | Joins, groups and unique keys would still differ |
| Refuse a comparison that is wrong | Only a scan meets the row that it would miss. An index passes it by, so the refusal would depend on the plan |
| Search the spellings that the index has | |

## What was built

The same tables respell texts, in the order that already served [trailing spaces](trailing-spaces.md). The engine gives an expanding
character a weight next to that of its first letter, and all ignorable ones a single weight. So the spellings of a text lie at known places.

- **A point** is found by leaps. The search seeks the first key that could be a spelling, sees where that key parts from the text, and seeks the
  next that could. Among 10,000 texts of 30 characters that is at most 8 seeks. After each spelling the next column still narrows the search.
- **A range** is its own stretch of keys, and up to two more for each character of its ends. Each key is tested. A range of Korean names reads all
  that begin with the same consonant.
- **A new unique key** leaps in the same way. Leaping through pending edits too made a load of 302,500 keys with `ß` take 49 s. So a bit is set for
  each pending key that is not in its plain spelling, and those edits are searched only on a match: 5.7 s.
- **A lock** notes the plain spelling, and a changed row is tested in both its own and its plain one.

Under `unicode_ci` the engine gives an ignorable character the weight of a space. Searches tell the two apart by testing each key. A unique key
cannot take both `'a b'` and an `a` with a combining accent before a `b`, since Dolt's tree has one place for them.

## Languages and levels

The same recording was made of the 70 or so other Unicode collations that the engine has. Each table amends that of its base, and has only the
lines that differ. Letters of several characters were found by weighing pairs and triples with and without a NUL between them. About 1,000
generated texts were then ranked under each collation, here and in MySQL.

| Kind | Equality | Order | A range of an index |
|---|---|---|---|
| Only other expansions, such as Turkish or the German phone book | the table | the engine's weights | as above |
| A pair equals a character: Danish `aa`, Croatian `lj` | the table; a search follows both characters | a key of first-level weights | all keys with the first letter |
| A compound letter: Czech `ch`, Hungarian `dzs` | the table | the same | the same |
| `_as_ci`, `_as_cs` | the table, in which `é` is `e` and an accent | a key of two or three levels | the same |

| Option | Why not |
|---|---|
| Refuse these collations for new columns | Dumps that use them could not be loaded, and stored tables would still sort wrongly |
| Keep only MySQL's weights, and take a text's sort key for its plain spelling | Unique keys, foreign keys and locks need a plain spelling that is itself a text, which the stored order can judge |
| `golang.org/x/text/collate` | It has the weights of Unicode 6.2, and MySQL those of 4.0, 5.2 and 9.0 |
| Know a compound letter by its very characters | `'ćh'` would then differ from `'ch'`, which the stored order, and so a group or a unique key, takes it for. So letters go by the engine's weights, and these few texts are out of place |
| Part two characters that must not become a pair by one without weight | It was tried. The older collations store that as a space, so that Lithuanian `'Chh'` sorted before `'Che'`. The first now gets its equal of full width |

[The bug's file](bugs/q12-sharp-s-is-not-ss.md) has the cost.
