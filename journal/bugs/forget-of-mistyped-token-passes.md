# `forget` of a mistyped token's ID says that it is forgotten

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, as a lead.

**How it showed.** The command exited with 0, and the token that was meant stayed valid.

**Cause.** Any name with a dot passed as that of a joined replica which had left.

**Fix.** An ID that should be in the log, and is neither there nor revoked, is an error. An ID of 9cc68fa is shorter,
and cannot be checked.

**Test.** `TestRevokingAMistypedTokenFails` in `test/operations/decisions_test.go`. Seen to fail without the fix.

**Cost.** Revoking a token that has already ended also exits with 1.
