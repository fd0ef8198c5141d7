# A write is refused for a delete that was confirmed before it began

- **Root:** 8
- **Grade:** 2
- **State:** fixed, and never released

**Found by** a model-run check of the promises, with distant voters.

**How it showed.** A row changed, and its branch was deleted and created again. An `UPDATE` that began afterwards at a lagging voter got error 1213.

**Cause.** A write [on a premise](../proposing-on-a-premise.md) confirmed its view after every failure but a clash. I had reasoned that a clash only leads to another
run. But that run is held to the incarnation which the first one read.

**Fix.** Every end of a write but its landing, or an unknown outcome, needs a confirmed view.

**Test.** `TestNoRefusalOfAWriteStandsIfItsViewWasBehind` in `internal/sql/vcs`.

**Cost.** A write that clashes at a busy or distant leader waits for one more barrier.
