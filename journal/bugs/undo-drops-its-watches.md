# A voter that has not heard from most others lets an undo land without its watches

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent model's reading, at 49d003f.

**How it showed.** It was only reasoned. Just after its start, or if it reaches only the leader of five, a voter would apply an undo
although a matching ref had changed since the plan.

**Cause.** An earlier release does not know watches, so they were left out whenever the voter could not tell that a majority had been
upgraded.

**Fix.** They are left out only for a voter that is known to be older. The others' word for a voter's release counts. Without either,
the undo waits for 5 s and is then refused.

**Test.** `TestWatchesAreLeftOutOnlyForAVoterThatIsKnownToBeOlder` in `internal/primary`. It needs code that came with the fix.

**Cost.** That refusal.
