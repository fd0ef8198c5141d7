# Two short cuts make a mirror that is busy copying stale

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of fresh fixes, at 5e2b657. No release had it.

**How it showed.** While a mirror read an import of 50 MB at 1 MB/s, its link was cut twice for 4 s, 36 s apart. Every
node refused the database for 90 s.

**Cause.** Since [an earlier fix](blocked-mirror-never-grows-stale.md) a failure lasted until a ref changed, so the two
cuts counted as one long failure.

**Fix.** A round that gets further in the journal than any before also ends a failure.

**Test.** `TestTwoFailuresWithProgressBetweenThemAreNotOneOutage` in `internal/dolt/mirror`, seen to fail without the fix. The
script that showed it passes.

**Cost.** None.
