# A chained write that only its own voter can read is confirmed, and stalls the others

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** reading the code, model-run, and then by turning one bit of a command after its voter had prepared it.

**How it showed.** The write was confirmed, since its voter applied the copy that it had prepared. The others could not
unpack theirs.

**Cause.** A voter acknowledges a chained write before it unpacks it, since its bases may be in a write that has yet to land.

**Fix.** The write's own voter unpacks the bundle before it sends it, and packs it the ordinary way if that gives other
chunks. Each write has a checksum, which every voter tests on every copy before it acknowledges.

Two other cures were left. If every voter unpacked first, two more unpackings would lie on each write's way, and a write
whose predecessor was refused could never be acknowledged, nor so be refused. If `apply` refused a bundle that does not
unpack, damage to one voter's disk or memory would fork the log.

**Test.** `TestAChainedWriteThatOnlyItsOriginCanReadIsNotConfirmed` and `TestAWrongBitInABundleIsFoundBeforeItIsSent` in
`internal/primary/chain_test.go`.

**Cost.** The write's own voter unpacks before its sync, and no longer beside it.
