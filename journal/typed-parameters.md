# Typed parameters

A parameter used to become the SQL that spells it. That lost its type, and nine bugs came of it. Now it is one typed
value (`internal/sql/compat/parameters`). A text or bytes are converted once, to the type that the plan gives their place.
`EXECUTE ... USING` takes the same way.

| Where the types could come from | Outcome |
|---|---|
| The syntax, by wrapping each `?` in a function | What 49fb151c did. It sees one level, and no column's type |
| The plan of the prepare, kept with the statement | Costs nothing at a run. But it is wrong after an `ALTER`, a merge or a change of branch, and nothing tells a statement of those |
| A plan with the values in it | The planner has folded and converted them by then |
| A plan without the values, at each run | Taken. Only names are bound a second time; the optimizer runs once. It is skipped if no parameter is a text, bytes or a date, and by fast lookups and fast writes, whose parameters stand alone beside a column |

The engine's own types are wrong around an unbound parameter: `n + ?` is a `DOUBLE`. So the types of operators, choices,
aggregates and derived columns are worked out anew.

Some 350 statements were run beside MySQL 9.6, each with 9 to 19 values. Where MySQL's parameter differs from its own typed
literal, we follow the literal:

- MySQL puts a TIME parameter on the date 0000-00-00 in some functions, and on today's in others. Here it is always today's.
- As a text, its DATETIME parameter has six places even if they are zeros, but none in a text column.
- Its `ADDTIME(?, ...)` and `TIMEDIFF(?, time)` drop the date of a DATETIME parameter.
- Its DECIMAL `0E-18` has no places.
