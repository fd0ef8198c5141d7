# A log collector that ends takes the nodes with it

- **Root:** 11
- **Grade:** 1
- **State:** fixed

**Found by** a model-run trial of db34dfc as an operator would use it.

**How it showed.** Each voter that logged a line ended by SIGPIPE, even when it had been started with that signal
ignored.

**Cause.** Go ends a program at a broken pipe on descriptors 1 and 2, unless the program itself has asked for the signal
or ignores it.

**Fix.** `serve` ignores SIGPIPE, and counts the lines as [dropped](stalled-log-stops-primaries.md). Other commands
still end quietly under `| head`.

**Test.** `TestANodeOutlastsTheReaderOfItsLog/gone` in `test/operations`, which fails on the program of db34dfc.

**Cost.** None.
