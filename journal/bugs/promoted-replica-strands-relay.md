# After a replica's promotion, a relay waits for a commit that nobody has

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at d7880a28. It came with [the copy of the relays'
history](promoted-replica-prunes-relays.md), and is in no release.

**How it showed.** The relay was still fetching a deleted import when the primary was lost. It stayed `incomplete` until the floor
passed.

**Cause.** The plan took the relay to have the commits of all entries that it showed, so the epoch did not give that one up.

**Fix.** A promoted replica gives up every commit of its log that it lacks, whatever the relays have. Voters and relays then
reclaim those from whoever has them.

**Test.** `TestARelayThatWasFetchingADeletedImportBecomesWholeAfterAReplicasPromotion` in `test/faults`, seen to fail without the
fix.

**Cost.** The epoch's first entry has 20 bytes for each such commit, up to 5 MB. A longer log is pruned to that, and copied from
the relays.
