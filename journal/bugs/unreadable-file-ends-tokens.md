# A users file that is unreadable for a moment can end its admins' tokens

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, at 99fde85b.

**How it showed.** It was only reasoned.

**Cause.** The primary looked for the tokens' makers first, and asked afterwards whether the file was unreadable. A reload in between made
them count as removed.

**Fix.** A look counts only if the file was readable all through it.

**Test.** `TestAUsersFileThatWasUnreadableDuringALookIsNoticedAfterIt` in `internal/node` has the rule. No test has the race itself.

**Cost.** None.
