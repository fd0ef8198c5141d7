# After a burst, a relay searches its log for bundles that it lacks

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19. 62e3f35c has it too.

**How it shows.** After commits of 15 kB outran a relay's link, returning replicas cost it 6 to 13 times the usual CPU for each entry. For 1,629 entries it made 4,332 scans, of
1.2 million records, and all failed.

**Cause.** `detachedIn` decodes 64 kB of the log or more before it sees that the records have only references.

**Fix.** None was tried. A look at the first record would do for the scans, but leaves [the packing](relay-repacks-burst-for-each-replica.md), whose cure would end both.

**Test.** `TestARelayReadsLittleOfItsLogForBundlesThatItLacks` in `internal/replication/transfer` has the expected failure. It counts allocations.
