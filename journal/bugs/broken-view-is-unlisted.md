# A view that a dropped column has broken vanishes from `information_schema.views`

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead, at a2eff72.

**How it showed.** After `ALTER TABLE items DROP cost`, a view that read `cost` had no row there, so a tool that copies
views from that list lost it. `SHOW FULL TABLES` and `SHOW CREATE VIEW` had it. MySQL lists it.

**Cause.** The engine plans each view for that list, and skips one that fails.

**Fix.** The views that it has left out are added from their stored text (`internal/sql/engine/brokenviews.go`), with
`IS_UPDATABLE` as `NO`.

**Test.** `TestABrokenViewIsShownAndDropped` in `internal/sql/compat/views_test.go`, which fails without the fix.

**Cost.** None.
