# A lapsed turn on a quiet branch costs a write its own

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes, on the real programs. No release had it.

**How it showed.** An `UPDATE` of a busy row computed for 2 s, and looked a value up in a database that its user may only read and
nobody writes. It ran five times and got 1213.

**Cause.** The [turn on the other branch](../a-turn-is-a-lease.md) had lapsed. To take it again the landing first gave up all its
turns, and the waiting writers came in.

**Fix.** Only a turn that is needed now is taken again (`sql/vcs/turn.go`). The entry watches the other branch anyway.

**Test.** `TestALapsedTurnOnAQuietBranchCostsAWriteNothing`.

**Cost.** None.
