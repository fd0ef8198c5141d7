# A relay never hears a voter again that was taken out of its `upstreams`

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** When its one listed voter died, the relay stayed stale beside a majority that it could reach.

**Cause.** The core dropped the upstream, and made it again as a standby in the same step. Links went by address, so the old connection stayed, and the new upstream was never told that it was connected.

**Fix.** A link belongs to one tenure of its address, and the events of a link that was replaced are dropped.

**Test.** `TestARelayStillHearsTheVotersThatItNoLongerLists`, in the simulator.

**Cost.** None.
