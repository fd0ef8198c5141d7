# A pattern does not forget a listed replica that was readmitted while it was down

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** A stopped replica was forgotten and readmitted. `forget 'replica-*'` then left it out, and it joined
and read later rows.

**Cause.** The pattern was expanded over the roster, which a readmitted node enters only when it joins.

**Fix.** `forget --undo` leaves a note of the name in the log, in the form that spares a name from a sweep, so earlier
releases read it. A pattern matches those names too.

**Test.** `TestAPatternForgetsAReplicaThatWasReadmittedWhileDown` in `test/operations`.

**Cost.** One more entry for each readmitted listed name, which counts towards the limit of forgotten names. A full list
takes no such note.
