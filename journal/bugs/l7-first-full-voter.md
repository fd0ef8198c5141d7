# The first voter whose disk another program fills refuses reads

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run review, at 9cc68fa.

**How it showed.** It sat out while the others had room, and stayed out when they had none. A big commit on a full disk
gave 1105.

**Cause.** A voter sat out as soon as half its margin was gone, whoever had taken it.

**Fix.** It sits out only once its own store has grown by half the margin, or by a quarter of what is free, since
following a quiet log takes next to no room. A shipment that finds no room gives 1297.

**Test.** `TestHowMuchAFullVoterStillStores` in `internal/primary`. It tests a new type, so only the original script was
seen to fail.

**Cost.** None.
