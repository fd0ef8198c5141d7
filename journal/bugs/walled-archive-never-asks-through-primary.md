# An archive that cannot reach another relay loses what a promoted replica left there

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of archives, at 55d2a0c8.

**How it showed.** A replica with little room was promoted. A firewall let the archive reach only the primary. The status said "No problems",
and once `hold` had ended, no node had a deleted branch. With `discover = false` the archive got it.

**Cause.** It [asked through the primary](tight-promotion-ends-archives-hold.md), and reported `incomplete`, only if it was not allowed to dial.

**Fix.** It does both whenever a relay could not be asked.

**Test.** `TestAnArchiveThatMayNotDialTheRelaysGetsTheirHistoryThroughThePrimary` in `test/faults`, whose case of a firewall was seen to fail
without the fix.

**Cost.** None.
