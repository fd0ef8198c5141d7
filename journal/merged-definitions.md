# One check for a changed definition

## The problem

The SQL engine judges a new table as a whole. Of an altered one it judges only the clause at hand, and a merge it never sees. So a spatial index could get a
nullable column, and a merge could join `DEFAULT CURRENT_TIMESTAMP` with `DATETIME(6)`. Such a table's dump does not load. Independent, model-run tests had four scripts of this kind.

## Options

| Option | Result |
|---|---|
| Print the table, and create it in a scratch database | Not built. The package of tables has no engine, the steps of one `ALTER TABLE` pass through states that are not valid, and a fault that a table already has could not be told from a new one |
| Call the engine's own rule on a made-up plan | Not built. Half of the rules are private to its plan builder, and the other half warn the session |
| **State the rules on parts that must go together once, and hold them to `CREATE TABLE` by a random test** | `table.CheckDefinition`, which replaced the merge's own rules for indexes |

A fault that an earlier version has stays, so that its table can still be changed.

## What the tests showed

`TestAnAlteredOrMergedTableCanBeDeclared` runs random clauses on two branches and merges them. After each statement that is taken, the table's definition must load.
In its first 2,400 histories it found one rule missing: a prefix that is longer than a `TINYTEXT`. With that, 2,400 passed.

The engine's own suite found a rule too strict. Its `IsGeometry` is false of `MULTIPOINT` and its kin, so a spatial index on one was refused. The merge's earlier rule had the same mistake.
