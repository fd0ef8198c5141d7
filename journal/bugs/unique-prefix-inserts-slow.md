# Inserts under a unique prefix take ten times as long

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed 49fb151c.

**How it showed.** 4,000 URLs under `UNIQUE (url(191))` took 7.2 s for 0.55 s. No release had it.

**Cause.** The fix of [unique-text-takes-twins](unique-text-takes-twins.md) sought each start of each spelling, four
times over.

**Fix.** The starts come in the stored order, so one seek serves all that lie before the entry which it finds. The
search runs once, or twice for a text that is cut.

**Test.** `TestAUniquePrefixKeepsOutEverySpellingOfItsPrefix` holds the answers. No test asserts the speed.

**Cost.** None.
