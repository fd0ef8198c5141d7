# An only primary never repairs a chunk, though its relays have it

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** reading the manual's caveats against its promises: "A single primary has nobody to ask".

**How it showed.** With wrong bytes in a pack of an only primary, `verify` reported damage for good, beside two whole relays.
A damaged base took all its deltas with it.

**Cause.** A voter asked only the other voters.

**Fix.** When those fail, it asks the relays that report to its group. A chunk is checked against its hash, so it may come from
anybody. A relay that is down or out of reach does not change the verdict "no other node has it", or one relay behind a firewall would
keep a damaged voter from ever copying afresh. Replicas are not asked: their addresses are known only to their siblings.

**Test.** `TestAnOnlyPrimaryRepairsFromARelay` in `test/operations`, seen to fail without the fix.

**Cost.** A primary may now dial a relay. A repair that fails takes up to 5 s longer for each relay that hangs.
