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

A unique prefix key sees two spellings only if the prefix has all of both.

**Test.** `internal/sql/compat/expansions_test.go`, with 300 generated scripts that agreed with MySQL 9.6, of which 36 are
kept; and `TestSearchesOfTheStoredOrderMissNoText` in `internal/sql/compat/textorder`.
`TestOnlyItsOwnCharactersMakeACompoundLetter` shows what is left.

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

**Known issue.** Under the collation of a language that takes several characters for one letter, such as Czech `'ch'`, a pair
that differs from it only by a foreign accent or a mixed case (`'ćh'`, `'cH'`) is sorted as that letter too, unlike in MySQL.
Hungarian `'ccs'` does not equal `'cscs'`, and a few texts with Japanese iteration marks or stacked pinyin accents sort
otherwise. Use `utf8mb4_0900_ai_ci` for such texts.
