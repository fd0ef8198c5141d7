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

Rough figures from a busy machine, with one primary, one replica and a table of a million rows, 130 MB. The time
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
| A table's artifacts | Each conflict or violation that Dolt has committed names a commit, and so all of its history. Such a table is refused. Stripping them would pass off rows that break a key as sound |
| Foreign keys | One with an end outside `--tables` is dropped. `DROP TABLE` would have left it unresolved, with the other table's name |
| Views | Only those that are named. Keeping each view that reads only published tables was rejected: its name and its conditions may be the secret, and a new one would leak without anyone asking for it |
| Triggers, events, procedures, `dolt_docs` | Left out by `--tables`. The word tables of a full-text index go with their table |
| `--tables=` from an empty variable | Refused, where it might have meant all tables |

## The first publication

It has no parent, and yet has tables, which no first commit had before. `dolt_blame_T` failed on it with "no commit
accounts for 1 rows", and `dolt_diff`, `dolt_diff_T` and `dolt_log('--tables')` passed over it. They now compare a
commit without parents with an empty database. Dolt 2.3 clones and checks such a branch, but its own blame leaves those
rows out. An empty commit underneath would cure that too, at the price of a release `HEAD~1` that nobody made and a
rollback could choose.

## Merges across a rollback

A column that is dropped and added again has the same tag, so a publication that crosses such a pair looks like an
`UPDATE`. An open branch would then merge its values into a column of another meaning. A squash has the same trouble,
and names the column in its message. A publication does so in both directions, if the source and the head have a
common ancestor. Without one it cannot tell which drops are new, and counts as an `UPDATE`, as one commit of Dolt's does.
