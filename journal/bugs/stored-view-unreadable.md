# A stored view with a date literal or `LIKE 'a\_%'` cannot be read

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A view that 1252a5d or Dolt had stored gave error 1105, and `SHOW CREATE VIEW` a panic.

**Cause.** The parser restates such literals, which makes the text longer. The engine applied the offsets of that text
to the stored one.

**Fix.** Views, triggers, events and procedures are restated as they are read, so both texts are the same. What is
stored does not change.

**Test.** `TestStoredDefinitionsMayHaveLiteralsThatAreRestated` in `internal/sql/server`, on a database that Dolt wrote,
seen to fail without the fix.

**Cost.** `SHOW CREATE` gives the restated text, as it does for a view that was made here.
