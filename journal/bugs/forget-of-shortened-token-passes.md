# `forget` of a mistyped token's ID passes at the second try, or if a character is missing

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729.

**How it showed.** The command said "is forgotten" and exited with 0, while the token that was meant still admitted
replicas.

**Cause.** [The earlier fix](forget-of-mistyped-token-passes.md) went by the form of the name. A wrong ID was recorded
before the error was given, so it counted as revoked at the next try. A shortened one had the form of a joined replica's
name, or of an ID of 9cc68fa.

**Fix.** A name that is no member, and shares half of its random part with a valid token, is an error too. One slip
always leaves a half whole. Not recording the wrong name would have mended only the second try, and would have spared a
replica that had joined under the label `token`.

**Test.** `TestRevokingAMistypedTokenFails` in `test/operations/decisions_test.go`. Its new cases fail without the fix.

**Cost.** About one name in 100,000 resembles a given token by chance. It is forgotten all the same, but the command
exits with 1. An ID that resembles no valid token still passes at the second try.
