# One wrong pointer in `dolt/` ends the node at the next clone

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of rights and limits, at 9cc68fa.

**How it showed.** The stack overflowed, and the file stayed.

**Cause.** bbolt's pages have no checksums, and its search recurses without a bound. Its own check recurses too.

**Fix.** When the file is opened, its branch pages are checked for a circle, and it is made afresh if there is one.
Damage of this kind while it is open can still end the node once; the next start then mends it.

**Test.** `TestRootsWhosePagesLeadInACircleAreMadeAgain` in `internal/dolt/remote`, seen to fail with the fix taken out.
The script that first showed it passes.

**Cost.** The first use after a start reads the header of each page.
