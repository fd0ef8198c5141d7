# Just after an upgrade, `mirror --stop` says that it is done, and the mirror goes on

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of a fresh fix, at 98a6a40.

**How it showed.** The only mirror of a cluster of 9cc68fa was stopped before the notes had moved into the log, and
stayed.

**Cause.** The edit left no fact, and the refs had none, which passed for no change.

**Fix.** Such an edit makes an entry.

**Test.** `TestTheFirstDecisionCanEndTheLastFactOfTheNotes` in `internal/primary`. It was seen to fail without the fix.

**Cost.** None.
