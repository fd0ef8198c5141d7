# One rule of collations

## The problem

A text's collation was derived in many places: by the engine's types, by its coercibilities, by three corrections of ours at
different stages, and by single cases in `LIKE`, `IN`, subqueries, index ranges and the folding of constants. Each fix moved the
fault: one made [a document's text lose its case](bugs/nested-json-text-loses-its-case.md).

A script compared 27 kinds of operand in pairs, by 11 operators and under two connections. 1,310 of 14,707 comparisons were wrong,
and 748 that MySQL refuses got a guess. With the collation of MySQL's six-line rule written into each statement, all were right.
So the operators were sound, and only the derivation was at fault.
