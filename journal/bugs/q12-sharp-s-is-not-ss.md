# Under the Unicode collations `'ß'` is not `'ss'`

- **Root:** 6
- **Grade:** 2
- **State:** partly fixed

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
weights alone would make a letter, and Hungarian `'ccs'` is spelt `'cscs'`. A character without weight could not be the divider,
since the older collations store it as a space. The first try forgot that an expansion can make a doubled letter, so `'ßsz'` did
not find itself in an index; random texts compared with MySQL showed it. Sorts, groups, joins and ranges of such texts then agreed
under 14 collations of Czech, Slovak, Spanish, Hungarian, Croatian, Danish and Lithuanian.

`LOCATE` no longer ends a match inside a Czech `'ch'`. MySQL compares the first-level weights of each suffix with those of the
sought text, so it also finds `'c'` in `'č'`, whose weights begin as those of `'c'` do. That was not copied.

A unique prefix key sees two spellings only if the prefix has all of both.

**Test.** `internal/sql/compat/expansions_test.go`, with 300 generated scripts that agreed with MySQL 9.6, of which 36 are
kept; and `TestSearchesOfTheStoredOrderMissNoText` in `internal/sql/compat/textorder`.
`TestOnlyItsOwnCharactersMakeACompoundLetter` has the compound letters, and its last case shows what is left.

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

Texts of up to three characters from small Japanese and pinyin alphabets sort as in MySQL unless they have an iteration mark or a
combining accent. A mark also differs after a kana of the other script, as in `'aあヽ'`.

The rest was not refused. A comparison of stored texts has no way to fail that spares a read or a `DELETE` of their rows. And
MySQL's `LOCATE('n', 'año')` of 2 under `utf8mb4_es_0900_ai_ci` contradicts its own `'n' <> 'ñ'`, so a refusal would hit everyday texts.

**Known issue.** Under `utf8mb4_ja_0900_as_cs` and `utf8mb4_zh_0900_as_cs`, a text with a kana iteration mark (`ゝ`, `ゞ`, `ヽ`), or
with stacked pinyin accents, may compare otherwise than in MySQL. Under the collation of a language, `LOCATE` may give another
place than MySQL's in a letter that the language adds. Use `utf8mb4_0900_ai_ci` for such texts.
