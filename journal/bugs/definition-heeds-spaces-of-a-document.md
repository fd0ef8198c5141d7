# A definition heeded the trailing spaces of a document's text

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a comparison with MySQL 9.6, model-run.

**How it showed.** `CHECK (doc->>'$.k' <> '')` let `" "` in, which a query finds equal to `''`. A unique index on
`CAST(doc->>'$.k' AS CHAR(9)) COLLATE utf8mb4_bin` took both `"a"` and `"a "`.

**Cause.** In a query that text has `utf8mb4_bin`, and in a definition the default collation. The index had another cause: its hidden
column was a `LONGTEXT`, among whose keys no other spellings are sought.

| Option | Verdict |
|---|---|
| Compute all definitions as a query does | Stored values and keys would no longer match their formulas |
| Refuse a new one | Such checks are common |
| **Store a new one with `COLLATE utf8mb4_bin`** | Chosen. The stored text says what is computed, and old tables stay as they are |

The first two were not built. The clause first went on the literal, and a `latin1` client could then not write to the table: the
engine checks a literal's clause against the connection. A comparison that one clause does not mend, as of rows, is refused.
A new unique index on a text of a
bounded length gets a `VARCHAR`.

Old definitions, and unique indexes on long texts, were [mended later](unique-text-takes-equal-values.md).

**Tests.** `TestANewDefinitionIgnoresADocumentsTrailingSpaces` and `TestAUniqueIndexOnAShortTextIgnoresTrailingSpaces` in
`internal/sql/compat`.
