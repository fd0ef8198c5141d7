# Two racing statements both add, or both drop, one foreign key

- **Grade:** 3
- **State:** fixed

**Found by** a model-run checker that runs racing statements again in the order of the log.

**How it showed.** `ALTER TABLE ... DROP FOREIGN KEY` succeeded, with an entry of its own, after a merge had dropped
that key.

**Cause.** A replay took equal changes of a foreign key for one, as a merge of branches does.

**Fix.** They clash, so the later statement runs again and gets its error.

**Test.** `TestOfTwoEqualChangesOfADefinitionOnlyOneSucceeds`.

**Cost.** None.
