# The unreleased work's storms had 817 violations of "available"

- **Root:** 11
- **Grade:** 3
- **State:** not repeated

**Found by** that work's own storms, with 240 replicas on one machine at a load of 280 to 780.

**How it showed.** Reads and writes were refused or late.

**Cause.** Overload was not told from a fault. That work is not in the product.

**Fix.** None was needed. The storm with 240 replicas was run on this program, at 49d003f, for five minutes and with less
load from clients. The machine's load was still about 450, probably since each node collects twice a second. It judged 273,713
reads and 44,405 writes for availability, and [found no violation](../results-of-earlier-releases.md). One with 12 replicas and five voters
[had none](q53-storms-passed-after-a-repeat.md) on six cores. The run of thirty minutes has not been repeated.

**Test.** `TestStorm` runs at a small size in CI. No test can fail every time for this: the violations were of another program, and
none is known in this one. A test that starved the nodes would fail, but would show nothing about them.

**Cost.** None.
