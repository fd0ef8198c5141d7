# `voter replace` refuses to replace an only primary

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** It asked for another primary, and there was none.

**Cause.** The command avoided the leaving voter, as a removal must.

**Fix.** For a replacement it falls back on that voter.

**Test.** `TestAnOnlyPrimaryIsReplaced` in `test/operations`, seen to fail without the fix.

**Cost.** None.
