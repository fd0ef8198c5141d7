# A derived `UNION` of a literal and a number is compared by case

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](listed-texts-override-column-collation.md). No release had it.

**How it showed.** Under a case-insensitive connection, `(SELECT year AS label ... UNION ALL SELECT 'Total') r WHERE label = 'total'` found no row.

**Cause.** The engine gives a compared literal the type of the other side, which for such a `UNION` has the binary collation until it is
mended. The fix had ranked the reference with the literal, and the binary collation wins a tie.

**Fix.** A reference that is compared only with constants keeps its rank (`compat/coercibletexts.go`).

**Test.** `TestAUnionOfALabelAndANumberHasTheConnectionsCollation` in `internal/sql/compat`.

**Cost.** None.
