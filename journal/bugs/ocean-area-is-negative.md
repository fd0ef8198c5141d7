# The area of an ocean is that of the other side

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19, with Natural Earth's ocean.

**How it showed.** A valid polygon of 363 million km² measured 37, and with more islands less than nothing.

**Cause.** A ring around the axis always got the smaller cap.

**Fix.** It gets the cap of the pole that it visits, as in `locate`.

**Test.** `TestAnOceanHasTheAreaOfWhatItContains` in `internal/sql/spatial`.
