# One unreadable sector in the index stops an only primary, though parity covers it

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of storage and pruning, at 9cc68fa.

**How it showed.** It exited at the first look-up in that page, after every start.

**Cause.** Parity was tried only after a failed checksum. A fault in the mapping, or an error in reading a group, went
straight to damage.

**Fix.** A page that faults is replaced by zeros and the look-up goes on, and a group is read around its bad sectors.
Checksums and parity then do what they do for wrong bytes.

**Test.** `TestAnUnreadableSectorOfTheIndexHealsFromParity` and `TestAFaultInTheMappedIndexEndsNothing` in
`internal/store`, seen to fail without the fix.

**Cost.** None.
