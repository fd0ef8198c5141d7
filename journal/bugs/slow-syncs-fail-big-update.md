# Slow syncs fail a big UPDATE of a busy table

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes, on the real programs. No release had it.

**How it showed.** With syncs of 0.3 s on three voters, an `UPDATE` that wrote 3 MB of random values over a hot row ran five times, and got 1213.

**Cause.** [The deadline for a shipment](../a-turn-is-a-lease.md) also ran while it waited for its syncs, and each run had new chunks to ship.

**Fix.** A transaction loses its turns in that way only once (`sql/vcs/leases.go`).

**Test.** `TestABigWriteThatTravelsSlowlyAgainKeepsItsTurn`.

**Cost.** Such a write runs once more than it need. At a voter behind a narrow link it keeps the branch's writers waiting for its second shipment.
