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

## A stray high value

One insert of the column's largest value on a scratch branch stopped every branch for good: the next draw reserved above it, in the
counter and the ceiling. Now a draw that must fail records nothing, and a value in the upper half of the range is passed over only once
it is on a branch. That cannot help once such values were generated. Letting `ALTER TABLE ... AUTO_INCREMENT` lower the counter, as in
MySQL, would let a routine script break the promise that no value is given twice, so the reset is a procedure of its own, for admins.
