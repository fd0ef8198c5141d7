# A voter that is removed from a group of two ends the other's valid tokens

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for a revived token](voter-add-revives-ended-token.md), at e6dac32e. It came with that, and is in no release.

**How it showed.** The primaries had separate users files. After `voter remove`, a token of the one that stayed had ended.

**Cause.** The removed voter saw a group of one, took that for itself, and ended the token, whose maker its file lacked.

**Fix.** It must be that one member.

**Test.** `TestARemovedVoterEndsNoTokenOfTheOneThatStays` in `test/operations`, seen to fail without the fix.

**Cost.** None.
