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

## Whose a commit is

The search for merges took a commit for the user's if its committer said so. A pushed commit can say anything, and cannot be rewritten without changing its hash:
a bot could hide, and another's commit could pass for the bot's. Now a commit belongs to the login whose entry first made a ref reach it. One pass over the log
finds that, and hands each commit's share on to its children. It reads every commit since the position, where it used to read only the user's. A plan over 10,000 took 0.12 s (rough).

## Squashes and cherry-picks

| Option | For | Against |
|---|---|---|
| Compare authors and messages | no new data | a guess: `-m` and `--author` defeat it, and most messages are "Transaction commit" |
| Compare the changed rows | finds what Dolt made too | a diff of every commit of everyone, and all the user's rows in memory. Not built |
| A line in the message | simple | users see it, and programs compare messages |
| **The source's range in bytes that Dolt does not read**, as for a landmark | exact; 44 bytes, in those commits only | Dolt and earlier releases do not write it |

An amendment records its source too, or renaming a squash would wipe the trace. A pick of a good commit that merely follows a bad one is not listed.
