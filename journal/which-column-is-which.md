# Which table or column is which

## The problem

A merge must pair the tables and columns of three commits. It went by tags, then by names, and corrected that with what it had seen in
the commits between. But a tag is a hash of the names that a column and its table had at first. A reloaded dump makes all tags anew from
today's names, and two copies called `tmp` get the same one. Each correction knew one step, so two ordinary steps in a row lost values.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Random tags | Equal migrations would no longer be equal, here or in Dolt. A reload still changes them, and stored tables keep theirs |
| Refuse whenever tags and names disagree | It refuses swapped names, which merged rightly. A rename and a reload leave nothing to disagree |
| Clash whenever a new row loses a value | It refuses after each plain `DROP COLUMN` |
| Sort all commits' events by height, as before | The events of two lines that ran the same migration interleave |
| An identity for each column in each commit | Dolt refuses new fields, and stored commits have none |
| **Compose single commits along one line** | |

## The design

A tag means identity only across one commit. A *way* is one line of commits from an ancestor, and following it gives each table and
column a *life*: what it was at the start, what it is a copy of, and its first default. A *lineage* joins the ways from a common ancestor to
the base and to a side, so picks and reverts need no rule of their own.

A merge on a way is one leg. What it brought from its other parent is worked out from the lineages of its own two sides, as *origins*. A
squash has the same origins, but its commits are gone, so it writes in its message those that its tables do not show.

The merge then gives each column one tag on all three sides. That changes only schemas in memory, since trees hold no tags. The merging of
rows goes by tags alone, and the result gets one side's stored schema back.

Traces now only say whether there is anything to follow. A merge across no change of schema reads no more commits than before.

## What the model check showed

A checker that gives every `ADD COLUMN` an identity of its own differed in 9 of 300 random histories with reused names. All are rules of the
manual. In five, both sides added a column of one name, which is one column. In four, `--theirs` settled a clash over a column that was
dropped and added again, by taking that side's whole row or its absence.

## Corner cases

[One last rule](the-last-rule-of-merges.md) follows all of these.

- Three kinds of column count as a dropped one: a copy that was added before the drop and renamed after it, one that shared a name with it and had all its
  values when it was dropped, and one that `dolt_revert` brought back. A table clashes if a copy of the second kind was dropped in its turn.
- Any other namesake takes no edit, and no new row's value but its default.
- If both sides added a column of one name, it is one new column, whatever they added and dropped before.
- In an added column, any value but the default with which it was added is an edit.
- A table that took a name with an exact copy of the rows, or got one by its first write, counts as the old one.
- If one side set a table aside and began an empty one, `--ours` or `--theirs` settles the rows in the new table. The other side may not change its schema.
- One commit of Dolt's that drops and adds a column, or a table, has the bytes of plain writes. So a value clashes if such a commit left nothing but defaults
  in its column, and only the side with a new row can win that. A table counts as replaced if one deleted a row and changed all the others.
- A value clashes too if Dolt or an earlier release [reverted the drop of its column](bugs/unmarked-revert-tells-too-little.md).
- The lines in messages begin `Dropped and added again:`, `Perhaps dropped and added again:`, `Carried over:`, `Copied inexactly:`, `Brought back:`,
  `First default:`, `Earlier name:`, `Added and dropped:` or `Steps unknown:`. A merge believes [only those that the commit vouches for](notes-of-a-commit.md).

## What is left

One commit of Dolt's, or a squash by an earlier release, may stand for steps that nobody wrote down. It is read as the plainest change with
those bytes. If it has either swapped names or reloaded the table, and the rows do not tell which, the table clashes.
