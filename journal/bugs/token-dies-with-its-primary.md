# A token of an own account is refused by the other primaries

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of a fresh fix, at 86852e7.

**How it showed.** With the same admin in each file under different salts, the token worked only at its own primary.

**Cause.** The others compared a digest of the salted hash.

**Fix.** They accept it if their own file has an admin of that name, and end it in the log when they see that account
change. A change made while such a primary is stopped, with the token's own down too, is not seen.

**Test.** `TestATokenOutlastsThePrimaryInWhoseFileItsMakerIs` in `test/operations`. It was seen to fail without the fix.

**Cost.** None.
