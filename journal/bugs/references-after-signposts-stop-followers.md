# A big write that races others on its branch stops every follower

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the commit that brought signposts, by reading and then on real programs. No release had it.

**How it showed.** An insert of 8 MB ran beside updates of single rows. An only primary confirmed it, and its relay stayed at the
entry before, with "unpack bundle: malformed bytes". With three voters the others could not take the write, and it ended in error 1180.

**Cause.** Such a write ships its chunks, catches up with its branch, and carries the rest as a patch. Its bundle is the patch, the
signposts and then the references to its shipments. But signposts were accepted only last, so that a wrong bit could not turn a
patch into them. The tests had references only after patches too short for signposts.

**Fix.** Signposts are accepted anywhere after a patch. A patch whose kind has a wrong bit has none before it, and is still refused.

**Test.** `TestReferencesMayFollowALongPatch` in `internal/model/bundle`, and `TestAWriteLandsWithALongPatchOnTopOfItsShipment` in `internal/primary`.

**Cost.** None.
