# Older tokens name only dead primaries

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** After a promotion `join` could not be told another.

**Cause.** The addresses are in the token.

**Fix.** `join --primary` names one. TLS must still show that it is a primary of that cluster.

**Test.** `TestATokenOutlastsThePrimariesThatItNames` in `test/operations`. It fails on the program of 9cc68fa.

**Cost.** None.
