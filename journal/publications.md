# Publishing a state without its history

## The problem

A grant on a branch opens all that the branch reaches. A table that was dropped from a partner's branch could be read
`AS OF 'HEAD~1'`, and came along in a clone. And a protected branch could go back only by reverts, which are merges, and
can be refused across a change of schema.

## The options

| Option | Verdict |
|---|---|
| A grant that hides history | Not built. Every way to name a commit would need the rule, and a clone needs the parents |
| Copy the rows into another database | Possible before. It costs the size of the tables, for each release |
| A commit with the source's root value, and the branch's head as its only parent | Chosen. The rights need no new rule, and the move is a fast-forward, so protections, the change feed, `undo` and open transactions need none either |

Rough figures of 81774e5b from a busy machine, with one primary, one replica and a table of a million rows, 130 MB. The time
includes starting the client, and the bytes are all of loopback's for two seconds, of which an idle pair takes 6 kB.

| | Time | Bytes sent | Growth of the primary's disk |
|---|--:|--:|--:|
| The first publication | 44 ms | 20 kB | under 4 kB |
| Another, after 50,000 scattered updates | 48 ms | 15 kB | under 4 kB |
| Rolling that back | 57 ms | 15 kB | under 4 kB |

A partner's clone of a published table of two rows, from that database, took 44 kB.

## What else leads out of a commit

| Way | Answer |
|---|---|
| The closure and the landmark | They are built from the parents alone |
| The message | The usual one does not name the source. The publisher can, with `-m` |
| The lines of origins | They name only tables and columns of the head and of the publication. A new column's first default is left out, since the branch never showed it |
| The stamp | A hash of a hash. It shows only that the source has had a landmark, such as a change of some schema, since the last publication |
| The bases of patches and deltas | They stay within a cluster, whose nodes all may have everything. A partner's mirror speaks Dolt's protocol, which has whole chunks |
| A table's artifacts | Each conflict or violation that Dolt has committed names a commit, and so all of its history. Such a table is refused. Stripping them would pass off rows that break a key as sound |
| Foreign keys | One with an end outside `--tables` is dropped. `DROP TABLE` would have left it unresolved, with the other table's name |
| Views | Only those that are named. Keeping each view that reads only published tables was rejected: its name and its conditions may be the secret, and a new one would leak without anyone asking for it |
| Triggers, events, procedures, `dolt_docs` | Left out by `--tables`. The word tables of a full-text index go with their table |
| `--tables=` from an empty variable | Refused, where it might have meant all tables |

## Two guards

In a model-run trial of 81774e5b, one forgotten `--tables` gave a partner the contracts, for good on a protected branch. And `--tables`
onto a branch that `dolt_branch` had made left the hidden table one commit back.

| Choice | Why |
|---|---|
| Without `--tables`, nothing may be added to an existing branch | Views, triggers and routines count each by itself, though Dolt keeps them as rows of two tables. So does a table that shares no tag with its namesake, as when a hidden one was renamed to a public name |
| A rollback passes | Its state is in the branch's history already. Otherwise a dropped table could not come back |
| With `--tables`, every commit of the branch is read | Landmarks alone would miss a second view, which is a routine change of rows. The walk ends at the first unnamed item, so only a clean branch is read in full |
| A name that only the branch's history has may be given | Otherwise one rename in the source would end a branch for good: the old name could be neither left out nor named |

A third guard came later, for [a new branch that is granted already](bugs/publication-leaks-through-a-pattern.md).
A fourth is for [a table that only seems to be hidden](bugs/publication-leaks-by-a-later-grant.md), by a drop in the source.
No guard knows that a new column of a named table is secret.

## The first publication

It has no parent, and yet has tables, which no first commit had before. `dolt_blame_T` failed on it with "no commit
accounts for 1 rows", and `dolt_diff`, `dolt_diff_T` and `dolt_log('--tables')` passed over it. They now compare a
commit without parents with an empty database. Dolt 2.3 clones and checks such a branch, but its own blame leaves those
rows out. An empty commit underneath would cure that too, at the price of a release `HEAD~1` that nobody made and a
rollback could choose.

## Merges across a publication

A column that is dropped and added again has the same tag, so a publication that crosses such a pair looks like an `UPDATE`.
An open branch would then merge its values into a column of another meaning. A squash has the same trouble, and gives
[the origins](which-column-is-which.md) in its message. 81774e5b did so only if the source and the head had a common ancestor, which the usual branch of releases has not.

| Way to find the last source | Verdict |
|---|---|
| Name its commit | Not built. It tells partners a hash that they have no right to |
| Search the source for a commit with the head's tables | Not built. It reads every commit since the last release, and an edit of the branch defeats it |
| Doubt each column that the source ever replaced | Not built. Merges would be refused for ever after |
| **Stamp the message with a hash of the source's nearest landmark** | The next publication reads only the landmarks since. A rollback takes the stamp of the state that it restores |

If no stamp is found, the publication says that [its steps are unknown](notes-of-a-commit.md#joining-two-histories). That search has read all the source's landmarks.
