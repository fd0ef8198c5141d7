# An open cursor goes on giving rows after their grant is revoked

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, at 49fb151c.

**How it showed.** A user whose grant on a database had been taken away fetched the rest of a cursor on it, with no limit in time.

**Cause.** A fetch checked only that the user still existed.

**Fix.** A change of rights that would end a transaction also ends a cursor, with error 1213.

**Test.** `TestARevokedGrantEndsAnOpenCursor` in `internal/sql/server`, seen to fail without the fix.

**Cost.** A new grant ends a limited user's cursors too, as it does transactions.
