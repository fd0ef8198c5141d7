# A mirror that follows a stale mirror as an admin never grows stale

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](k10-stale-mirror.md), at 243d056.

**How it showed.** The second cluster said that it was equal to its source, and served a deleted branch.

**Cause.** An admin may fetch a stale mirror, to mend its source, and a following mirror looked the same.

**Fix.** A following mirror says so in a header, and is refused whatever its role.

**Test.** `TestAMirrorWithoutItsSourceIsStale` in `test/operations`. The script passes.

**Cost.** None.
