# A second `user import` brings back a removed admin, with the password that had ended

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at cffe5d5.

**How it showed.** A newcomer was added to the users file, and the file was imported again. A removed admin could log in
everywhere.

**Cause.** Adding a user did not look at the passwords that had ended.

**Fix.** Such an account is refused, and `user import` skips and names it. A new password, or the same one hashed again,
is taken.

**Test.** `TestAnImportedPasswordEndsInEveryFile` in `test/operations/decisions_test.go`. Seen to fail without the fix.

**Cost.** None.
