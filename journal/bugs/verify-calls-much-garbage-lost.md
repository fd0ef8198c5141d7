# `verify` reports lost data for much damaged garbage

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** 6 MB of a deleted branch were zeroed in a replica's pack. `verify` ended with 2, and its next run with 0.

**Cause.** Only 4,096 damaged chunks were set aside to be judged, and further ones were reported at once.

**Fix.** It keeps the addresses of up to a million, and the errors of the first 4,096.

**Test.** `TestMuchDamagedGarbageIsNoLossEither`, in `internal/store`.

**Cost.** Beyond about 4 GB of damage, garbage is still reported.
