# Commits that own earlier writes

## The problem

Dolt's users write under autocommit, and then call `dolt_commit`. Here each of those writes was a commit already, so the call made an empty one. Blame named
"Transaction commit", and revert and cherry-pick had nothing to do.

## Options

Only the last was built. The others fail on what they mean, and not on a number.

| | Why not |
|---|---|
| Working sets, as in Dolt | Every replica, the feed and the log would need a second kind of state for each branch |
| Replace the unnamed commits with one | It gives Dolt's history exactly. But each `dolt_commit` is then a forced move: a protected branch refuses it, clones that pulled in between diverge, and hashes from the feed are collected |
| Keep the empty commit, and have blame, revert and cherry-pick look behind it | Each reader of history needs the rule, and a clone in Dolt has none of it |
| **Two parents: the commit before the writes, and the last of them** | Taken. It is a fast-forward, and whatever goes by the first parent finds the writes in it |

The price is that `dolt_log` still lists the unnamed commits, and that Dolt will not cherry-pick or show it, and drops it in a rebase.
In a clone, Dolt 2.3.0 reverts it whole, but its blame still names the unnamed commits. `TestDoltOnACommitThatOwnsEarlierWrites` checks all three.
At first it also held the edits of its own transaction, which [a rebase then lost](bugs/rebase-drops-owning-commits-edits.md). They are now one more unnamed commit under it.

## Where the run begins

My first idea was the last commit with a message. But a database that is loaded under autocommit has no such commit after its first, and a branch inherits
that load. Reverting the branch's first `dolt_commit` would then have dropped every table. So the run also stops at the commit that the branch was created at,
and at what it shares with the default branch, which still works once the log has pruned the creation.

`BEGIN`, an edit and `dolt_commit('-m', ...)` was the documented way to name one transaction, and it must not start to own other writers' work. So a transaction
with edits adopts earlier ones only with `-a` or `-A`, which is also what Dolt needs before it takes anything that was not added.

## Whose writes

At first a bare `dolt_commit` took the whole run, as Dolt's working set is shared too. But Dolt takes nothing that was not added. An editor who committed after a bot's
autocommit was blamed for the bot's row, and her revert removed it. Now only `-a` takes other sessions' writes. A session remembers its latest unbroken run on each
branch, in three hashes. The commits could not say it: two sessions of one user sign alike.

When another session's commit lies among or after her own, no first parent gives her writes alone. These were weighed, and only the last was built:

| | Why not |
|---|---|
| Own the last unbroken run | A revert would undo a part of her work, and report success |
| Make up a first parent: the head without her writes | It is a state that the branch never had, which may break a key, and it lists each change two more times |
| **Refuse, and say that the writes are committed** | Taken |

## Each change once

`dolt_diff_T` listed an adopted write under the unnamed commit and again under its owner. Dropping the owner's first-parent step would need no walk, but
`WHERE to_commit = ` the named commit is the usual question, and would find nothing. So the adopted commits are left out. Whether one is adopted shows only in a later
commit, so asking for an unnamed commit by hash walks down from the head. Answering it directly was cheaper, but a `WHERE` would then have added rows.

## Among other writers

The first version held the branch's turn until the commit had landed, as an amend does. But this is how Dolt's users make every change, so it now goes through the
branch's queue. The run is found before the turn, and only extended in it.

Six writers on three voters, each making 100 updates and commits on one branch, took 1.2 s with the turn held, 0.72 and 0.54 s through the queue, and 0.74 s at 5677a85,
at a load of about 80. One run with the turn held took 70 s, at a load of 180. Adopting 20,000 commits took 72 ms.

## Corner cases

These add to the rules in [History and the change feed](../docs/reference/history.md).

A later `dolt_commit` can own such commits
at the head of its branch, as it would take Dolt's working set. Blame, `dolt_diff` and `dolt_diff_T` then give their
changes under it alone, `dolt_revert` and `dolt_cherry_pick` take them all, and `HEAD~1` is the commit before them.
Nothing is rewritten: the last of them is its second parent, so `dolt_log` and `dolt_history_T` still list them.
Edits of its own transaction become one more such commit first.

| `dolt_commit` | Owns |
|---|---|
| with `-a` or `-A`, or with no edits after this connection's `dolt_add` | all of them, whoever made them |
| without, in a transaction that has edits, or with `--allow-empty` | none |
| otherwise | those that this connection made. If another wrote to the branch after the first of them, the call fails, and the writes stay as they are. A connection remembers the last 64 branches that it wrote to |

It never owns what the branch shares with the default branch. Nor does it own what the branch was created with, as long
as the log has that creation. On a branch that others write to, put the writes and `dolt_commit` in one transaction.

That also gives a plain commit in a clone, where Dolt takes one that owns earlier writes for a merge:

| In Dolt 2.3 | Result |
|---|---|
| `revert` | undoes all the writes |
| `cherry-pick`, `show` | refused. `dolt diff COMMIT~ COMMIT` shows the change |
| `rebase` | keeps all the writes as "Transaction commit", and drops the named commit with its message. One that db34dfc or an earlier release made may hold writes itself; the push is then refused, and says how to put them back |
| `blame`, `dolt_diff_T` | name "Transaction commit" |
