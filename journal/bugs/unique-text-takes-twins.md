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
