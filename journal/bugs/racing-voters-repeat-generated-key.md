# A counter went back to a key that a racing voter had generated

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes since 49fb151c. No release had it.

**How it showed.** Three voters inserted a table's first rows at once. After a mistaken high key had used up the counter, and all those
branches were deleted, key 1 was generated again.

**Cause.** A voter that raises the ceiling records all between it and its own range as a gap. A slower voter may have reserved some of
that. It then found the ceiling high enough, and gave its values.

**Fix.** The slower voter takes its range out of the gaps before it gives a value.

**Test.** `TestACounterDoesNotGoBackToTheValuesOfAVoterThatWasOvertaken`.

**Cost.** One more entry in the log after such a race.
