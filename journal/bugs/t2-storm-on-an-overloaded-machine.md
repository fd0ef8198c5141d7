# The unreleased work's storms had 817 violations of "available"

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** that work's own storms, with 240 replicas on one machine at a load of 280 to 780.

**How it showed.** Reads and writes were refused or late.

**Cause.** Overload was not told from a fault. That work is not in the product.

**Fix.** The storm with 240 replicas has not been run on this program with cores to spare.

**Test.** `TestStorm` runs at a small size in CI.

**Cost.** None.

**Known issue.** "Available" has not been checked on this release with 240 replicas.
