# A lookup of the nearest shapes cannot be killed

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of lookups, at 10173b19.

**How it showed.** `ORDER BY ST_Distance(...) LIMIT 3` over a few hundred polygons ran for 8 to 25 s, and was listed as "Sleep". `KILL QUERY` said OK and did nothing.

**Cause.** That of [nearest-lookups-delay-changes](nearest-lookups-delay-changes.md).

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
