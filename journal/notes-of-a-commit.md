# Telling a commit's notes from its user's text

## The problem

A squash, a pick, a revert and a publication tell later merges [which column is which](which-column-is-which.md) by lines in their messages, since Dolt refuses
a field that it does not know. Seven losses came of taking something for proof that was none: a [quoted line](bugs/quoted-message-moves-values.md), a message that
[began like a revert's](bugs/revert-in-message-revives-column.md), a [missing stamp](bugs/older-publication-takes-newer-value.md), and
[an unrelated history](bugs/pick-into-release-edits-other-row.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Escape such lines in users' messages | It changes what users wrote, and a stored or pushed message stays as ambiguous as before |
| Check each line against the tables | That is inference again. An exchange of two names followed by a reload shows only in the rows |
| Move the notes into the bytes that Dolt ignores | Dolt's rebase would lose even the warnings, and people could not read them |
| **Keep the lines, and put their length and the kind of revert in those bytes** | The tag `RCN1` takes the place of `RCL1` on each landmark, in the same 32 bytes. An earlier release reads it as a commit of Dolt's |

A routine commit has no notes, so no message is parsed on the way of a transaction.

## Text that nothing vouches for

The first plan was to go on believing the marked commits of earlier releases. But an amend of theirs could quote a line about the very table that it altered, and
looks like a squash. So the rule is the same for all: text may make a merge refuse, and may move no value. A line that says "dropped and added again" is kept. Any
other makes the steps of its table unknown if the commit changed that table, and is otherwise ignored, so that release notes in a push stop no merge.

Two exceptions remain, both for the marked commits of earlier releases. A stamp is believed, or the first publication after an upgrade would stop every open
branch. So is the first default of a column that the commit itself adds: without it, an independent, model-run test found that no new row crossed a squash of Django's `AddField`.

That test also found two rules too wide. Each publication of 10173b19 without a stamp counted as unknown steps, which stopped 88 of 400 random merges. It now
doubts only what earlier publications have brought. And a stamp was a hash of its landmark's address, so it was lost when that got a better message. It is now one
of the landmark's tables, parents and notes.

A revert's text had also been *lowering* suspicion: such a commit was not searched for a hidden drop, or only backwards. It is now searched like any other, and
[then for what it may have brought back](bugs/unmarked-revert-tells-too-little.md). With that went the guesses by first tags and by restored values.

A squash of Dolt's commits used to stay unmarked. It now tells its doubts, and is trusted for the rest.

## Joining two histories

A publication and the landmark of its source have tags that mean the same. So the two can stand in for a common ancestor, and one function (`vcs/partings.go`) serves
publications, picks and diffs. Each side is followed from there as usual, with whatever edits, reverts and migrations it has.

- The latest publication whose stamp is found counts, unless the branch has merged the other side since.
- If a later one is not accounted for, it may retell steps that the other side has too. A column that both sides have gained is then doubted, and a table unknown.
- With no stamp and no common ancestor, the steps are unknown.

**A wrong guess.** Where both sides reached the stamp's landmark, the common ancestor seemed as good. It is not after a rollback, which adds the old column anew:
that was paired with the source's new namesake. One random history in 2,400 showed it. Of the test's 60, five fail on the code before all this.

Five more in 6,000 came of the rule that columns which both sides have added under one name are one. For a pick they must now have begun with the same
default too. Two that are added apart with one name and one default [still count as one](bugs/pick-joins-columns-added-apart.md).

## Corner cases

- A pusher can forge the bytes, as a pusher can write any rows.
- A pick of a revert is a revert only on a branch that has reshaped no table since that revert's parent. Elsewhere the column that it brings back is new.
- A revert of a commit from another line of history brings back no column that this line has dropped.
- A publication without known origins names every table, also one that looks unchanged: its empty column may be another.
