# One narrow link, between the writer's voter and the leader, refuses a big commit that a majority has

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the core, at 34803198. 49fb151c has it too.

**How it showed.** With 1 Mbit a second on that one link, an `INSERT` of 8 MiB reached the third voter at once, and got error 1297
after 45 s.

**Cause.** A proposal waits for the leader's copy, and the leader took that only from the maker.

**Fix.** The maker tells the leader once another voter has had the shipment for 2 s. The voters then take turns as its donor, by the
rule for committed writes.

**Test.** `TestTheLeaderTakesAShipmentFromAnotherIfItsLinkToTheMakerIsNarrow`, seen to fail.

**Cost.** One more field in a request between voters. A leader that is slow for another reason spends up to one second in nine on the
worse donor.

**Tried and failed.** Not built: proposing without the leader's copy. The leader answers nothing while it lacks a committed write's
chunks, so a narrow link of its own would stall every client.
