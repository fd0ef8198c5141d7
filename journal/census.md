# A first generated key among many branches

## The problem

Before it [generates a key](auto-increment.md), a node reads the table on each branch that has moved since it last looked. For a table's first key that is
every branch: 4.8 s at 400,000, as measured at db34dfc.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read the branches on all cores | Still linear, and 50 ms would take a hundred |
| Take a new table for one that no branch has | A pushed branch may have that name, or the same table under another |
| Have every write publish its values | Pushes, mirrors, undo and merges would each have to, and old data has not |
| A summary in each node's memory | The first key after a restart would wait for it |
| **A summary among the database's properties** | |

## The design

A *census* says: at this position, no branch had a next value above these, for any name of a table and tag of its column. The leader renews it every 1,024
entries from the branches that have moved, for databases with over 3,000. It reads the log, so it cannot miss a way in which values arrive, and it travels with the
refs to backups and promoted replicas. It rests ten times as long as it works, up to a minute. A late census, or none, costs only time.

Its values only rise, but users see more than that: a count starts again once no branch has the table, and a huge key is forgotten with its branch. So each value has a
*witness*, the branch on which it was seen. A draw uses the census only if each value that concerns it is still on its witness, or is passed anyway. Otherwise it reads all
branches, as before. So the keys are the same with a census as without.

A draw takes the census, its witnesses and the branches that have moved from one view: the one that has every key which was confirmed before the statement.
81774e5b used the transaction's, which may be older, and would generate a key that another branch has taken since (`TestACensusHidesNoKeyThatCameAfterTheTransactionBegan`).

Two more things differ from 81774e5b. It left out a value that was passed anyway, and had to draw again if the supply went back meanwhile; the value now counts.
And its leader waited for a position, which woke it at every commit; it now looks four times a second.

The first port of the test counted only the reads of the transaction's view, so every draw seemed cheap. The case that must read all branches showed that.

## What it gave

One primary with 20,000 branches, each with a commit of its own. Three restarts with e9cc2ec0, and then three with a census, on a very busy machine whose load fell meanwhile.

| ms | e9cc2ec0 | With a census |
|---|---|---|
| An old table's first key after a restart | 668, 481, 299 | 9.3, 7.2, 12.9 |
| A one-row `INSERT`, median of 3,000 | 10.6, 9.1, 3.2 | 2.5, 2.1, 2.6 |

The second row shows the load, and only that no cost to a commit stands out from it. A commit does nothing for the census, which adds one entry in 1,024 for each such database.

At 81774e5b, in milliseconds, rough: single runs on two cores of a busy machine. Each branch had a commit of its own. The spread probably comes from the entries since the last census.

| Branches | 4,000 | 40,000 | 400,000 |
|---|--:|--:|--:|
| An old table's first key after a restart | 5.8 | 24 | 12 |
| `CREATE TABLE`, and its first key | 5.0 | 20 | 18 |

## What is left

Each of these reads all branches:

- The first key after a rename, if the census knows the old name and its witness has lost it.
- Creating a table under a name that has a counter, which must prove that no branch has the table.
- A first key in the seconds after an upgrade, or after one push of very many branches until 1,024 entries have followed.
