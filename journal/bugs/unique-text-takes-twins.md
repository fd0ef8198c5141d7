# A unique index on a whole TEXT, an expression or a prefix takes equal values

- **Grade:** 1
- **State:** fixed

**Found by** a model-run review of the known issues, which scripted it, at 49fb151c.

**How it showed.** A unique TEXT under `utf8mb4_bin` took 'a' and 'a '. A unique prefix of two characters took 'e'
beside a text that begins with 'e' and a combining accent.

**Cause.** The search for other spellings was off for any key that may lie in a blob. An index on an expression went by
its hidden column, which mostly has the default collation. A prefix was sought only in the cuts of one spelling.

**Fix.** A unique index goes by the collation under which a query compares each field (`layout/equality.go`). It seeks
where the stored order allows, and otherwise reads the whole index once for each statement. A prefix is sought in the
cuts of all its spellings.
Equal texts whose prefixes differ, as 'straße' and 'strasse' under `UNIQUE (name(5))`, get error 1235. MySQL 9.6 takes
both, and then finds only one of them. It is no error 1062, so that `REPLACE` removes no row that MySQL keeps.

**Test.** `wholetexts_test.go` in `internal/sql/table` and in `internal/sql/compat`, and the seeded
`TestAUniquePrefixKeepsOutEverySpellingOfItsPrefix` in `internal/sql/compat/uniqueprefix_test.go`.

**Cost.** More seeks for each such key. An old index that holds addresses, or whose hidden column has another collation,
is scanned. If it also has a prefix under a collation that pads or folds, it refuses new keys with error 1235.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** the work on [a document's trailing spaces](definition-heeds-spaces-of-a-document.md), which left it open.

**How it showed.** A unique index on a `TEXT COLLATE utf8mb4_bin` took `'a'` and `'a '`. So did one on a `VARCHAR` beside a `BLOB`.
One on an expression such as `CONCAT(name, '')` could take `'a'` and `'A'` under a `_ci` collation, as it does in Dolt 2.3.0.

**Causes.** The first guess, that such keys are compared by a hash, holds only for Dolt's older encoding of `TEXT`. In the present one
the tree is in the collation's order, but the search for other spellings was off for any key that may lie in a blob. And an index on an
expression went by its hidden column, which mostly has the default collation, whatever a query compares the expression under.

**The rule.** A unique index goes by the collation under which a query compares each field (`layout/equality.go`).
`edits.Writer.FindTwin`, which every write, merge and new index asks, applies it.

| Option | Verdict |
|---|---|
| Refuse writes to such tables | They are in use. Not built |
| Rebuild the index with another type when it is opened | It changes data that a mirror must keep as it is. Not built |
| Always read the whole index | Needlessly slow for the common cases. Not built |
| **Seek where the order allows, and else read the whole index** | Chosen |

The seek serves a `TEXT` in the present encoding, new indexes, whose hidden column now gets the collation, and old ones on `doc->>'$.k'`.
The scan serves keys that are addresses, and hidden columns under another collation. It keeps two hashes for each of up to 4 million
values, so a statement scans once, and again for each duplicate that is spelt otherwise. Above that it scans for each row. None of this
was timed. An index that needs the scan and also has a prefix under a collation that pads or folds refuses new keys with error 1235.

**Old checks and formulas.** One that Dolt or an earlier release stored could let in a row that a query finds to break it, or store
another value than a query computes. Its meaning cannot change, since stored values and keys go by it. So a write computes both meanings,
and error 1235 refuses a row on which they differ (`table/oldmeanings.go`). For `UPPER` or `LOWER` under a `_turkish_ci` collation
that is many rows, until the formula is defined again.

**Left.** Rows that are stored already, or that a push or a mirror brings whole, are not judged. They may be equal in a unique
index, and their generated columns, virtual ones too, have the values that Dolt gives. A default that has `RAND()` or its like cannot
be computed twice, and is not compared.

**Tests.** `wholetexts_test.go` and `oldmeanings_test.go` in `internal/sql/table`, and `TestAUniqueIndexOnALongTextGoesByItsCollation`
in `internal/sql/compat`.
