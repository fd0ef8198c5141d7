# A DOUBLE of a million or more is sent as 1.234567e+06, a spelling that is neither MySQL's nor listed

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a test of SQL clients, comparing hand-written and generated SQL with MySQL 9.6, model-run, at 66ac8b7.

**How it showed.** A `DOUBLE` of 1234567 was sent as `1.234567e+06`.

**Cause.** The engine uses Go's format.

**Fix.** `WireValue` spells it as MySQL does, with `coerce.WholeFloatText`.

**Test.** `TestAFloatIsSpeltAsInMySQL` in `internal/sql/server/descriptions_test.go`. It was seen to fail on the code of
66ac8b7.

**Cost.** A `FLOAT` keeps all the digits that tell it apart, where MySQL sends six, so that a dump loses nothing.
