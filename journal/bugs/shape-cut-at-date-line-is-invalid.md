# A country that is cut at the date line counts as invalid

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of db34dfc with MySQL, on world maps.

**How it showed.** One such row failed a search for another country's neighbours with error 3037.

**Cause.** Longitudes 180 and -180 are one place here, so the two halves shared an edge, which the OGC forbids in a
multipolygon. Antarctica, whose ring runs to the pole and back along the date line, had the same fault in one polygon.

**Fix.** Such a shape is valid if it is so with the cut opened by a millionth of a degree. For a relation its rings are
split into simple loops and joined again, so the cut is no boundary: a road across it is contained. Merely skipping the
check was not enough, since the library's relations assume valid shapes.

**Test.** `TestAShapeThatIsCutAtTheDateLineIsOneArea` in `internal/sql/spatial`.

**Cost.** A relation with such a shape draws it twice, and pays for a union.
