# Under the Unicode collations `'ß'` is not `'ss'`

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `WHERE name = 'Strasse'` missed `Straße` under `utf8mb4_0900_ai_ci`, and a unique key took both.

**Cause.** The engine and Dolt's keys give each character one weight. The order of stored keys is Dolt's format.

**Fix.** Under `utf8mb4_0900_ai_ci` and the `unicode_ci` and `unicode_520_ci` collations, comparisons, groups, sorts, unique
keys, foreign keys and locks go by MySQL's weights. Keys stay in Dolt's order, and a search
[finds each spelling there](../characters-with-several-weights.md). A first try left indexes alone, and was taken out.

The collations of languages, the `_as_ci` and `_as_cs` ones, and `latin1_german2_ci` followed later, with tables of their own.
Those that have letters of several characters, or several levels, had also sorted ordinary texts wrongly: `'ac'` came before
`'Ab'` under `utf8mb4_0900_as_cs`. They now have MySQL's sort keys (`compat/textorder/letters.go`).

Compound letters were first matched by the weights of their characters, so `'ćh'` and `'cH'` passed for Czech `'ch'`. They are
now matched by code points, with each spelling recorded from MySQL (`compat/textorder/compounds.go`). All users of the order rely
on two texts being equal just if their plain spellings are stored alike. To keep that, a plain spelling gets a divider where
weights alone would make a letter, and Hungarian `'ccs'` is spelt `'cscs'`. The divider is a character without weight.
The older collations store that as a space, so there `'c h'` gets a divider too. A rare sign was tried first, and made `'cﷺ'` equal `'c'`.
The first try forgot that an expansion can make a doubled letter, so `'ßsz'` did
not find itself in an index; random texts compared with MySQL showed it. Sorts, groups, joins and ranges of such texts then agreed
under 14 collations of Czech, Slovak, Spanish, Hungarian, Croatian, Danish and Lithuanian.

Japanese and Chinese came last. Their compounds were still matched by weights, and the tables lacked some. Now all
compounds go by code points. `WEIGHT_STRING` of every pair of kana, and random texts, showed these rules:

- A length mark or an iteration mark takes its weights from the character right before it. `ゝ` does so only after hiragana,
  and `ヽ` only after katakana.
- A mark that begins a text takes its lower levels from the kana that ends the text, so `'ゝア' <> 'ゝあ'`. It looks like a slip
  in MySQL, which reads a text once for each level. It was copied (`compat/textorder/rings.go`).
- `utf8mb4_ja_0900_as_cs_ks` has a fourth level, for the kind of kana. It is now recorded too.
- In Chinese, `'ế'` equals `e` with both accents, but not `ê` with one. `'重庆'`, `'沈阳'` and `'藏文'` sort by the word's own reading.
  Those three were not known to be wrong.
- In Lithuanian a combining dot above, with an accent after it, has a first-level weight. Nor was that known. So
  `utf8mb4_lt_0900_ai_ci` now has compound letters, at the cost given below.

`LOCATE`, `INSTR` and `POSITION` have MySQL's rule in one place (`compat/textorder/sought.go`): a text is found at the first character
from which, at each level, the weights of the rest begin with its own. A letter that a `0900` language adds has the weight of
another and one more, so `LOCATE('n', 'año')` is 2 under `utf8mb4_es_0900_ai_ci`. The earlier guess that a match may begin inside a
character was wrong: `'e'` is not in `'æ'`. And `LOCATE('ー', 'カード')` is 0 under the Japanese collations, as in MySQL, since the rest
`'ード'` begins with a mark and ends with a kana. `FIND_IN_SET` finds nothing in a list of fewer bytes than the sought text.

A refusal was the other option. But a comparison of stored texts has no way to fail that spares a read or a `DELETE` of their rows,
and a refusal in `LOCATE` would hit everyday texts.

The test of the divider found an older fault. A foreign key's search stopped at the first parent that was stored like the plain
spelling, even if that was another text, and so refused a child whose parent was there. It now goes on (`table/finder.go`).

A unique prefix key sees two spellings only if the prefix has all of both.

**Test.** `internal/sql/compat/expansions_test.go`, with 300 generated scripts that agreed with MySQL 9.6, of which 36 are
kept; and `TestSearchesOfTheStoredOrderMissNoText` in `internal/sql/compat/textorder`.
`TestOnlyItsOwnCharactersMakeACompoundLetter` has the compound letters.
`internal/sql/compat/letters_test.go` has the marks, the words and `LOCATE`, with answers that MySQL confirmed. Once, 308,000 random
comparisons and as many searches, over all `utf8mb4` collations that have tables here, agreed with MySQL 9.6.

**Cost.** Under these collations an index no longer serves `ORDER BY`, `MIN`, `MAX` or fast lookups, as was so already under
those that pad. The default collation is not touched. One run on three shared cores, with 302,500 rows whose primary key is a
text under `utf8mb4_0900_ai_ci`:

| | Before | After |
|---|--:|--:|
| A lookup by the key | 0.07 ms | 0.4 ms |
| A join of 10,000 rows by it | 0.12 s | 0.42 s |
| `ORDER BY` it, with `LIMIT 1` | 1 ms | 1.9 s |
| Inserting all rows | 1.9 s | 3.1 s |
| The same, with a `ß` in each key | 1.9 s | 5.7 s |
| The same under `utf8mb4_general_ci`, with a trailing space in each key | 2.9 s | 6.1 s |

Where there are several levels or compound letters, only the first letter narrows the search of a range or a `LIKE`. Among
100,000 names under `utf8mb4_0900_as_cs`, on a busy machine, a range of three letters took 30 ms, where the default collation takes 1 ms.

Two spellings that are stored already in a unique key are now [twins](q48-merge-of-padded-twins.md).

A unique key refuses `'こヽろ'` beside `'こゝろ'` with error 1235, since Dolt's keys for them are equal.
