# Where the default branch is kept, and who judges names

## The problem

A bare database name meant `main`, else `master`, else the first branch by name, and was worked out at each read. Deleting
`main` therefore made replicas serve some other branch as the database. Separately, the check for names that differ only in
case ran before the proposal, so two voters could both pass it.

## Options for the default

None of the others was built; they were ruled out by reading the code.

- **A note of the primary group,** as mirrors have. Notes do not travel to followers, so replicas could not read it, and a
  promoted replica would lose it.
- **A ref whose name holds the branch.** The log could then enforce the rule itself. But every query on a bare name would need a
  prefix scan in place of a point lookup, and two such refs have nothing to compare and swap on.
- **One ref whose target holds the name** (chosen). It is in every snapshot and digest with no change to the store or the wire.
  The target is an empty commit with the name as its message, since a target must be a chunk that the format knows.

The ref is written only when it is needed: when a user chooses a default, or when a new branch would outrank the present one
under the old rule. So an old database needs no migration and keeps the default that it had, and a database on `main` has
exactly the entries that it had before. Writers keep the rule with the guards that proposals already had.

The price is an entry with no visible change in the feed. Leaving such an entry out would break readers that check that
positions are dense.

## Twins

These cannot be guarded by a writer, which would have to name every spelling. So `ledger.Next` looks for them. Voters make
entries again when they replay their Raft logs, and a command that once made a twin must make it again, or the hashes fork.
Writes therefore have a new command kind, and the old kind means "twins allowed". Thirty races of a branch and of a database
through two voters now gave thirty of each.

## Hashes and times

A hash counts if a ref of the database reaches it, now or in the log that the node has. Comparing first commits would be one
lookup, but it is wrong both ways: a copy of a database shares its first commit, and a push can bring an unrelated one. The first version
also refused the commits of a dropped namesake. That was taken out, since it closed the only way to undo `DROP DATABASE`.

Walking first parents mends `AS OF` a time for a true merge, but not for a fast-forward or a reset, of which commits keep no trace.
The log does, so it answers first. It then gave the wrong answer to `AS OF` a date from `dolt_log`, which is a moment before the
entry's time; that date is treated as naming its commit. Before the log's start only the first parents are left.
