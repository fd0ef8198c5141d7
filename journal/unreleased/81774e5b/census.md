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

## What it gave

Milliseconds, rough: single runs on two cores of a busy machine. Each branch had a commit of its own. The spread probably comes from the entries since the last census.

| Branches | 4,000 | 40,000 | 400,000 |
|---|--:|--:|--:|
| An old table's first key after a restart | 5.8 | 24 | 12 |
| `CREATE TABLE`, and its first key | 5.0 | 20 | 18 |

The cost to writes was not measured apart.

## What is left

Each of these reads all branches:

- The first key after a rename, if the census knows the old name and its witness has lost it.
- Creating a table under a name that has a counter, which must prove that no branch has the table.
- A first key in the seconds after an upgrade, or after one push of very many branches until 1,024 entries have followed.
