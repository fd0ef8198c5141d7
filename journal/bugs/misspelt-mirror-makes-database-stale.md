# A key of `mirrors` in the wrong letter case makes the cluster's own database stale

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of mirrors, at 144049f. No release had it.

**How it showed.** With a database `own` and `mirrors = { OWN = ... }`, the mirror failed, as it must. After `max_staleness` every node
refused `own` with error 1297.

**Cause.** SQL names a database in any letter case, so a stale mark held for every spelling.

**Fix.** A mark counts for nothing while another database has the mirror's name in other letters.

**Test.** `TestAStaleMirrorRefusesOnlyItsOwnDatabase` in `internal/node`, seen to fail without the fix.

**Cost.** While a mirror is stale, a node looks up one of its refs for each new position that it is read at.
