# A ROLLBACK or COMMIT that KILL QUERY reaches leaves its transaction open

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 99fde85b. No release had it.

**How it showed.** The statement got error 1317, and the connection's next `BEGIN` committed the rows.

**Cause.** Since [a KILL reaches the parser](parse-not-interruptible.md), the server answered a killed statement itself, and the session never saw it.

**Fix.** A statement that has parsed always goes to the session, which treats it like one that is killed as it starts.

**Test.** `TestAKillThatComesWhileItIsParsedLeavesNoTransactionOpenAtItsEnd`, seen to fail.

**Cost.** None.
