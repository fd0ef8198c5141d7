# A merged row keeps the result of a formula whose input is another column now

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main gave the name that a stored formula reads to another column, and declared the formula again. A new row merged with the old result, past its unique key.

**Cause.** Formulas were compared by their text.

**Fix.** Their inputs are compared too, by identity.

**Test.** `TestAMergedRowGetsAFormulaOfTheColumnsThatItReadsNow`.

**Cost.** None is known.
