# A leader whose links are 400 ms late slows every write for good

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of availability, at 9cc68fa.

**How it showed.** A minute later each write still took over a second, and the status named nobody.

**Cause.** As in [the slow leader](l1-slow-leader.md).

**Fix.** The same. See [a slow leader](../a-slow-leader.md).

**Test.** `TestSimulation` in `internal/primary/consensus`, whose lasting faults include this delay. The planted bug
"keep a slow leader" takes the fix out, and is caught.

**Cost.** As there.
