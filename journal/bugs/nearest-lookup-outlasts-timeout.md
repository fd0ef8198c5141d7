# A lookup of the nearest shapes outlasts its user's timeout

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of lookups, at 10173b19.

**How it showed.** A user with `--timeout 1s` asked for the nearest of 3,000 cached polygons, and got rows after 16 s.

**Cause.** Between cached rows a lookup never looked at its context.

**Fix.** That of [nearest-lookups-delay-changes](nearest-lookups-delay-changes.md).

**Test.** The same.

**Cost.** The same.
