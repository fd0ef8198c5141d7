# A join on `constant AND (x OR y)` ignores the constant condition

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** `letters` has indexes on `state` and `sender`. Select or delete `FROM people JOIN letters ON state =
'spam' AND (sender = people.id OR receiver = people.id)`. The SELECT also gives a letter whose state is 'kept', and the
DELETE removes it. Without the index on `state` both are right. With table aliases the DELETE and an UPDATE fail
instead, with "table doesn't support DELETE FROM".

**Cause.** At 9cc68fa: go-mysql-server: sql/analyzer/indexed_joins.go:338 may take the table's own filter as the key for
one arm of the OR, and sql/memo/exec_builder.go:166 then drops that filter for all arms.
internal/sql/compat/joinconditions.go does not correct it.

**Fix.** [Our own planner](../our-own-join-planner.md) gives each arm of an OR a hash table, which only proposes pairs.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** Such a join reads its whole table, and not two indexes.
