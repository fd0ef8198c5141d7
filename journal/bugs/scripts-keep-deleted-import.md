# A full replica cannot free a deleted import that scripts lean on

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19.

**How it shows.** An import is thinned during a rush, and squashed. Later a replica fills, and the import's branch is deleted. The replica frees nothing, even at `gc --full`, and
stays full: 174 MB, where its twin on a big disk has 85.

**Cause.** `planRebasing` in `store` gives no room from the reserve to make a leaf whole, since one dead base takes no more room than its heir would. But a script keeps up to
eight dead sources.

**Fix.** None was tried. The pass could count all the dead sources, and lend the reserve where that gains room.

**Test.** `TestAFullDiskGetsBackAnImportThatOnlyScriptsLeanOn` in `internal/store` has the expected failure. With room on the disk, the same pass frees all.
