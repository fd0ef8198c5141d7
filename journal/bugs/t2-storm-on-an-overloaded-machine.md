# The unreleased work's storms had 817 violations of "available"

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** that work's own storms, with 240 replicas on one machine at a load of 280 to 780.

**How it showed.** Reads and writes were refused or late.

**Cause.** Overload was not told from a fault. That work is not in the product.

**Fix.** The storm with 240 replicas has not been run on this program with cores to spare. It kept 32 cores at a load of
550 to 790, so a run on fewer would only repeat the overload. One with 12 replicas and five voters
[had no violation](q53-storms-passed-after-a-repeat.md) on six cores.

**Test.** `TestStorm` runs at a small size in CI. No test can fail every time for this: the violations were of another program, and
none is known in this one. A test that starved the nodes would fail, but would show nothing about them.

**Cost.** None.

**Known issue.** "Available" has not been checked on this release with 240 replicas.
