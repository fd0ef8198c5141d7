# A merge moves an instant of the repeated hour

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main widened a `TIMESTAMP`, and a session in a zone with summer time merged. The branch's instants in the second pass landed an hour early. Of two `ON UPDATE` times the earlier could win.

**Cause.** The value was converted, and compared, as a time on the wall.

**Fix.** It is converted in UTC, and compared as stored.

**Test.** `TestAMergeKeepsTheInstantsOfARepeatedHour`.

**Cost.** None is known.
