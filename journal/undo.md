# Undoing many changes in one entry

## The problem

The runbook brought back one branch with three statements. A bot that deletes thousands, or a dropped database, needed a script that made an entry
for each, while readers saw the states in between.

## The plan comes from the log

No node keeps the refs of an earlier position, and it need not: a ref's first change after a position has its old target, and the primaries keep those chunks for
`min_history`. So the cost follows the changes since, and not the number of refs. The plan is tried by the function that the primary
makes entries with, so it shows a protected ref before anything is attempted.

The entry is an ordinary proposal, with a compare-and-swap on each ref. If a writer overtakes it, the next try reads only the log since the last. After 20 tries it gives up
and says to stop the writers. A command that makes each voter read its own log would never be overtaken, but voters prune at different moments, so they could
make different entries.

## A name that was taken meanwhile

If a branch was deleted and another created under its name, a forced move would keep the newcomer's incarnation, and a transaction that began on the
newcomer would land on the branch that came back. Two entries would show readers a moment without the branch. So an entry may now have the delete of a ref followed at once
by its create. Consumers of the feed knew that pair from resyncs, and the store applied it as it stood; only `Extend` had to learn it.

A ref that is at its old commit is left alone, even if it is another incarnation. Otherwise a repeated undo would replace all that the first brought back.

The default branch goes back with a whole database. The ceilings of `AUTO_INCREMENT` never do, and nor does a mirror's cursor.

## At 40,000 branches

`go test -tags gms_pure_go ./test/operations -run UndoADropped -v -args -undone-branches 40000`: three voters, a relay and a replica on one busy 32-core machine, over loopback.
Each branch has a commit of its own. The database is dropped, and every node collects, so the replica must fetch all chunks again. Each step is timed from the start of its command.

| Seconds, in three runs | | | |
|---|--:|--:|--:|
| Show the plan | 0.30 | 0.30 | 0.34 |
| Plan again and carry it out | 0.61 | 0.78 | 0.61 |
| Then until every node has it, with all chunks | 0.48 | 1.10 | 0.68 |

## One user's changes

A rampage runs for days among good work, which a plain undo would take too. Each entry names its user, so `--by` puts each ref back to where
anyone else last left it.

The first version left a ref alone once another user had built on the first one's change. A bot that had shared `main` for days, and then reset it, got
away with that. Now the changes after the other's are taken back, and the ref is listed for the earlier ones. Reverting those would need merges
that can clash, and is left to `dolt_revert`. A property test then found that the list lost such a ref once an undo had brought it back.

A branch that another user has made of one of the commits is listed too. So is [a merge of one, or an annotated tag](bugs/undo-by-misses-merges.md).

It does not watch the refs outside its plan, since every write of another user would defeat it. It lists what the user changed meanwhile instead.

The search for the culprit begins at blame, which shows the committer, and `--author` used to set that too. Now it sets only the author.

## Corner cases

These add to [the page on commands](../docs/reference/commands.md).

| In the plan | The ref | It is |
|---|---|---|
| `restore` | was deleted since | created at its old commit, as a new incarnation |
| `replace` | was deleted, and another has its name | the same, after a delete of the other. The entry has both changes, in that order |
| `move` | has moved | moved back by force |
| `delete` | was created since | deleted |

All of it is one entry, so an undo can itself be undone. A whole database also gets its default branch back, and a
dropped one returns.

With `--by USER`, each ref goes back only to where anyone else last left it, so the others can go on working. The plan
lists as `leave` each ref that keeps a change of that user: another has changed it afterwards, has made it from one of
the user's commits, or has merged, squashed or picked one into it, or it is protected. Mend those with `dolt_revert`. A copy
is known by its edits, so another's commit that makes the same edit may be listed too. If a promotion has left the primary
without one of the user's commits, it lists each ref that may have a copy. Nothing returns of a database that
another has dropped.
