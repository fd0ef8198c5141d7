# A rush of scattered updates takes more room on followers than on the primary

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19.

**How it shows.** After 400 quick updates of 500 scattered rows, each follower's packs take 103 MB and the primary's 16; with wide rows it is tenfold. `gc --full` gives nothing back.

**Cause.** In a rush a follower [stores scripts in place of leaves](../leaves-when-they-are-read.md), and `boundChains` stores each eighth version whole. A pass finds no
base behind a script, so those stay whole.

**Fix.** None was tried. Such a version could be a delta on the whole source of its chain, at once or in a pass.

**Test.** `TestAHistoryOfScriptsTakesAboutTheRoomOfOneOfDeltas` in `internal/store` has the expected failure.
