# Three tables that are joined by a tenant's number and a key multiply their rows

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test that timed queries beside 9cc68fa, as a lead, at eb30e0f.

**How it showed.** `users`, `orders` and `items` have the key `(tenant, id)`, and both others are joined `ON tenant =
users.tenant`. With a condition on `items`, the join was stopped after 1.2 s where 9cc68fa took 0.1, and two orders by
their keys took 345 ms for 2.

**Cause.** No condition was inferred, so the key of `orders` was of no use before `users` was there. `users` then
followed `items` by the tenant alone.

**Fix.** Equalities of integers, of bytes, and of texts of one collation are followed through a third table
(`joinimplied.go`). What they imply is tested beside the written conditions. A unique key counts as a strong tie only
while the rows so far do not repeat it.

**Test.** `TestTablesThatEachEqualAThirdInTheirTenantAreJoinedByTheirKeys` and
`TestNoEqualityIsImpliedThroughAConversionOrAMissingRow` in `internal/sql/compat/joinkeys_test.go`.

**Cost.** None.
