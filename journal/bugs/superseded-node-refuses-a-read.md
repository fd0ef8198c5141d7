# A replica with a fresh proof refuses a read while it joins again

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**How it showed.** In one run of `TestEachRareOperation`, one of 45,950 reads was refused: "last known to be current 100ms ago, which is
over max_staleness". That replica had been started twice within a second, ten seconds earlier, while a voter's links were seconds late.

**Cause.** A listed node can have that state only after hearing that its process was superseded. Probably a join arrived late, which the
logs do not show. The node joined again, and refused reads until the answer came.

**Fix.** It answers on its proof until its join is refused, and gets no new proof meanwhile. A twin that is cut off does the same, and
`wait` allows for that.

**Test.** `TestASupersededNodeAnswersOnItsProofUntilItsJoinIsRefused`.
