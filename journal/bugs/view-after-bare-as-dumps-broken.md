# A view written `AS(SELECT ...)` makes the database's dump unloadable

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of SQL. It is in 9cc68fa too.

**How it showed.** `SHOW CREATE VIEW` and `information_schema.views` lost the character after `AS`, if that was no space.

**Cause.** The parser says that the query begins one character later than it does.

**Fix.** That character is put back (`compat/viewtext.go`). The stored text was whole, so old views are shown rightly too.

**Test.** `TestAViewIsShownWholeIfNoSpaceFollowsAs` in `internal/sql/compat`.

**Cost.** None.
