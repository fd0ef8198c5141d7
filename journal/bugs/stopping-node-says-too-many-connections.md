# A stopping node says that it has too many connections

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A client that connected just as a node began to stop got error 1040, with 60 of 2,000 connections in use.

**Cause.** A socket that was not admitted always got that error, whatever the reason.

**Fix.** While the server is closing it gets 1053, as a command does then.

**Test.** `TestAClientThatComesAsTheNodeStopsIsToldSo` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
