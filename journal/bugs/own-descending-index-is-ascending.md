# A key that is declared with `DESC` here is stored and shown as ascending

- **Grade:** 2
- **State:** a documented difference

**Found by** a model-run reading of the fix of [descending-index-shown-ascending](descending-index-shown-ascending.md). 49fb151c has it too.

**How it showed.** `SHOW CREATE TABLE` left out the `DESC` of `KEY k (a DESC)`, which MySQL shows. So a dump makes an ascending index. The rows of a
query are right.

**Cause.** The engine drops the direction, and the format of Dolt 2.3 has no place for it.

**Fix.** None.

**Tried and failed.** The direction was stored in the fields that later releases of Dolt have for it. It was then shown, but a clone by Dolt 2.3.0 could not
read the table: `table has unknown fields`.

**Weighed.** A note in the index's comment, as for types, was not built. The same migration, run here and in Dolt or an earlier release, would give two
schemas that clash, unless merges learnt to pass over the note and yet keep it. A primary key has no comment. A refusal would stop everyday dumps from loading.

**Test.** `TestAKeyThatIsDeclaredAsDescendingIsAscending` in `internal/sql/table`.

**Cost.** None.
