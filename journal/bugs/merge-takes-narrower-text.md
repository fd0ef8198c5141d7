# A merge takes VARCHAR(100) for wider than TINYTEXT

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main's texts of 200 letters were then refused.

**Cause.** Types were compared by bytes, and a `VARCHAR` counts characters.

**Fix.** A wider type must hold as many of both. Those two now clash.

**Test.** `TestChangesThatDoNotGoTogetherClash`.

**Cost.** None is known.
