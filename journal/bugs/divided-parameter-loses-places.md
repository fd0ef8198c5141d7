# The quotient of a decimal parameter is rounded by how that was spelt

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at d7880a28.

**How it showed.** `? / 10000000` of 515074457 stored 51.5074000, where MySQL stores 51.5074457. A user variable did the same, and a
recursion that began at the parameter 100 kept no places.

**Cause.** Such a value had the places that it was spelt with. MySQL gives it 30.

**Fix.** A parameter in a dividend, or at the start of a recursion, is marked (`parameters/openplaces.go`). A quotient that takes its places
from one, or from a decimal variable, is not rounded. `? / ?` with nothing to give it a type is a double. MySQL's trailing zeros are not
shown.

**Test.** `TestAQuotientOfADecimalParameterIsNotRounded` in `internal/sql/compat`.

**Cost.** Such a statement is bound twice.
