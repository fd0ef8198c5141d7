# A primary that has just lost its disk tells followers that chunks are gone

- **Grade:** 3
- **State:** fixed

**Found by** the [simulator with real voters](../simulating-the-real-primaries.md), in 2 of its first 60 seeds.

**How it showed.** A replica's read of a branch that neither it nor its relay keeps failed at once with "lacks a chunk, and got it from no
upstream", while two of three primaries were sound. Had the third been dead, the read would have waited for the relay to turn to another.

**Cause.** A voter asks the other members for a chunk that it lacks. One with an empty disk knows no members until the group has spoken to it, so it
answered as a lone voter does: that the chunk cannot be had. A relay asks only its parent, and a read does not try again after that answer.

**Fix.** Until it knows the members, a voter asks the primaries in its configuration.

**Test.** `TestAnEmptyVoterPassesOnTheReadsOfFollowers` in `internal/verify/sim`, which was seen to fail without the fix.

**Cost.** None. A voter that is behind, and reaches only others that are, still gives that answer. The client then gets error 1297, as it would
for an outage.
