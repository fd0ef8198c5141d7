# LEFT JOIN ... ON a.k = b.k AND b.kind = 'rail' matches only the first row if `kind` is an ENUM, and a DELETE removes the rest

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** 100 towns have a stop each, and 50 of those are `kind = 'rail'`, an ENUM. `stops.town` has no index.
Run `SELECT COUNT(s.id) FROM towns t LEFT JOIN stops s ON s.town = t.id AND s.kind = 'rail'`. Then `DELETE t` from the
same join `WHERE s.id IS NULL`. 1. The DELETE removes 99 towns, 49 of which have a station. A joined UPDATE misses rows
likewise. A SET does the same, and so does a DECIMAL beside a quoted `'1.5'`. It needs a hash join: an index on `town`,
an inner join or `NOT EXISTS` is right.

**Cause.** At 9cc68fa: The constant becomes a part of the hash key (`EXPLAIN PLAN`: `left-key: (a.c1, 'a')`), so a text
is hashed on one side and a member's number on the other. The first row is compared with all rows while the table is
built. internal/sql/compat/joinkeys.go:77 and kinds.go:229 make only texts, numbers and times hash alike.

**Fix.** [Our own planner](../our-own-join-planner.md) has no merge join. It keeps a condition on one table out of the
hash key, and converts both sides of a key as = does.

**Test.** `TestAJoinTestsEachConditionAndNoOther` in `internal/sql/compat/planner_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** That of the planner.
