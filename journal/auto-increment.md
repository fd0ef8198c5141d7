# AUTO_INCREMENT across branches and primaries

## The problem

Each primary counted in its own memory. With six clients on three primaries at `1252a5d`, 351 to 360 of 600 inserting
transactions on one branch failed with error 1213. Worse, 1,200 equal rows inserted on six branches were 400 after merging, with no error,
because a merge takes equal rows with equal keys for one.

## Options

Only the last was built.

- **A residue for each voter.** No round is needed, but a lone client would see 1, 4, 7, and voters come and go.
- **A Raft round for each statement.** Simple, and a second round for every insert.
- **Reserved ranges, with explicit values published at commit.** It misses the values that arrive by a push or a mirror,
  those stored by the last release, and those that a promoted replica has without the group's notes.
- **Reserved ranges, and a look at the log before drawing.** Every table stores a value above all that it has had. So a node reads
  that from each branch that has moved since it last looked, and skips ahead. All the sources above become one case. The group's counter
  records the position that it was checked to, so a restart does not read every branch.

A range is what the statement needs, plus twice what was used of the last one, up to 16,384 and a 64th of the room left in the column.

## Result

Three alternating runs on one shared machine, with three primaries on loopback:

| | `1252a5d` | With ranges |
|---|---|---|
| One client, inserts a second | 463, 426, 428 | 447, 464, 373 |
| Six clients, one branch: failures of 600 | 352, 351, 360 | 0, 0, 0 |
| The same: commits a second | 366, 425, 557 | 524, 479, 480 |
| Six clients, six branches: rows of 1,200 after merging | 400 | 1,200 |
| The same: inserts a second | 1,982, 1,891, 2,224 | 1,719, 1,562, 1,402 |

The last row is the price. A node cannot tell another voter's generated value from an explicit one, so it gives up its range when any
branch has passed it. Voters that insert into one table at once therefore reserve often, and those 1,200 rows used about 3,000 values.
In return, values rise in the order of commits that do not overlap, whichever primary takes them.

`TRUNCATE` no longer resets the count, unlike MySQL. A new table does, if no branch has one of its name: otherwise one huge explicit
value would spoil that name for good.

## A ceiling in the log

The counters are in the group's notes, which a promoted follower lacks, and only 4,096 are kept. A lost counter started above the
existing branches, so a value that was rolled back, or only on a deleted branch, could return.

- **Carry a ceiling in the commit that uses the values.** It needs no entry of its own, but misses a transaction that is still open or
  rolls back, and every path of a commit would have to know of it. Not built.
- **Write a counter to the log as it is dropped for room.** That does nothing for a promotion. Not built.
- **A ceiling among the database's properties, raised before a value is given.** It reaches every follower with the refs. It is raised
  by up to 2^20, or a 64th of the column's room, so it costs one entry at a table's first value and seldom another. A lost counter leaves
  a gap of that size.

The last was built. Its cost to the rate of inserts was not measured.

## A table's former names

A counter goes by a name, and other names were learnt only from live branches and from `RENAME`. So a reset, a revert or a push that
renamed a table [repeated its keys](bugs/reset-of-rename-repeats-keys.md). Only the last option was built.

| Option | Verdict |
|---|---|
| A second counter for the tag of the column, always | All tables that were created under one name have one tag. A rotated log or a nightly staging table would never count from 1 again, and only half as many counters would fit |
| Look also at the heads that branches have left | The log may be pruned before the next draw, and a push has no such head on this side |
| Record the names, and reserve under all of them for good | Each rename would leave a gap of the range that was reserved ahead, where MySQL leaves none |
| **Record the names that have drawn for each tag, and take the others' counters as a lower bound** | The record shares the entry of the first ceiling. A name under which the table's own branch has another with that tag is taken for that one's |

That first missed a name whose counter begins anew: a rename that was reset and run again still repeated its keys. So each name also records its tags, and
when its counter is dropped they keep how far it had come.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

Values that a client, a push or a mirror has put on any branch are
passed over. A table that has another name on some branch draws from the counters of both names, which can leave gaps.

- One client on one primary gets 1, 2, 3, and the rows of one `INSERT ... VALUES` get consecutive values.
  `auto_increment_increment` and `auto_increment_offset` work as in MySQL.
- In an open transaction, each statement that generates values takes a round of the primaries. Far from the leader, put many rows in one `INSERT`, or [use a follower](../docs/guides/editing.md).
- A table's first generated value reads every branch. Beyond 3,000 branches, the leader keeps a *census* of their values, which spares that.
- Each primary reserves up to 16,384 values ahead. A restart, or inserts through several primaries, leave gaps.
- Unlike in MySQL, `TRUNCATE` and `ALTER TABLE ... AUTO_INCREMENT` never lower the counter. A new table counts from 1 if
  no branch has one of its name, and none has such a table under a later name that this branch lacks.
- When the column's values are used up, an insert fails with error 1467. Give the column a wider type. If high
  keys are to blame, roll them back or delete their branch: the counter then goes back to the values that it had leapt over.
- The log has a ceiling for each counter, which takes an entry of its own at a table's first generated value and then
  about once in a million. After a promotion, or once 4,096 other counters have reserved since, a
  counter goes on from its ceiling. A value can return only if a promotion loses the raising of the ceiling above it.
- The log keeps the last 16 names under which a table has generated values. A new table counts from 1 once no branch has any of those.
- If a branch gives a table the name of another that was created under the same name, and is then reset, values that it generated [can come again](bugs/undone-swap-of-twins-repeats-keys.md).
