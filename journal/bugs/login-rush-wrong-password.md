# In a rush of first logins, right passwords get "Access denied"

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** Of 400 users who logged in at once, over half got 1045.

**Cause.** A login that waited 5 s for its turn at bcrypt failed as a wrong password does.

**Fix.** It fails with 1040, 503 or `Unavailable`, which clients try again.

**Test.** `TestALoginThatGetsNoTurnIsNotCalledWrong` in `internal/model/access`. It needs the new error, and so was not
run without the fix.

**Cost.** None.
