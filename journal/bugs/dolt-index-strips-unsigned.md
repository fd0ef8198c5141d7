# A schema change in a Dolt clone strips `UNSIGNED` and places from the table's other columns

- **Root:** 4
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of writes and schema changes beside MySQL 9.6, at 41a8bc7.

**How it showed.** After `CREATE INDEX` in a clone and a push, a `DECIMAL(8,2) UNSIGNED` took -15 on the primary, and a
`DOUBLE(8,2)` kept 1.239.

**Cause.** [Those attributes](number-attributes-ignored.md) are the end of a column's stored type, which Dolt prints
anew whenever it writes a schema.

**Fix.** None. The pushed commits cannot be corrected, since their hashes cover the schema. One try refused a push in
which a column had lost its attributes since the merge base. It was undone, because it
[refused everyday pushes](push-guard-refuses-everyday-pushes.md): Dolt also writes the schema in each three-way merge of
a table's rows, so any refusal stops two writers who pull and push. Not tried: a commit of the node's own after the push
that puts the attributes back. It would move the branch under the pusher, and could not tell an erasure from a wanted change.

**Test.** `TestAPushKeepsTheAttributesOfANumber` in `internal/dolt/remote/attributes_test.go`, an expected failure.

**Cost.** None.

**Known issue.** When Dolt alters, merges, reverts, cherry-picks or truncates a table in a clone (a `dolt pull` may merge),
it erases `UNSIGNED` from the table's `DECIMAL`, `FLOAT` and `DOUBLE` columns and the places of a `DOUBLE(8,2)`, and makes
each `TIME` a `TIME(6)`. After a push, those columns silently take negative or unrounded values. Use `CHECK (price >= 0)`
and `DECIMAL` in tables that Dolt writes, or `MODIFY` the columns again through RelayChain's SQL after the push.
