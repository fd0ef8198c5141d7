# The last rule of merges

[A stricter rule](merges-cross-known-steps.md) has since replaced this one.

## The problem

Merges infer [which column is which](which-column-is-which.md), in 3,254 lines, and each guess had bred the next bug. An independent, model-run test
then made each value spell its column, so that its judge needed no rule of the manual. It found 659 wrong merges in 14,984. Of those, 562 crossed the
usual online rename: add, copy, drop. There the DDL truly says "a new column", and only the user knows that it continues an old one.

## Options

| Option | Result |
|---|---|
| Record an identity for each column | Cures none of the six wrong merges that were traced, since each has a copy or a rebuild. Old history would still need the walk |
| Start again: pair by name, follow single renames, and clash at all else | About 700 lines, by estimate. It refuses much that the manual promises, and its rule for reverts alone broke eight tests |
| **One rule after the pairing, which only adds clashes** | In a trial, no wrong merge in those 14,984, and 258 that had been right were refused |
| The rule, with an exemption for a column that was added after the drop | Lost a value once in 5,000 |
| The rule, without 60 lines of guards that it seemed to cover | A wrong merge came back, once in 3,000 |

> If a side has lost a column and has gained any, a value in the lost column clashes. So does one in a column that was replaced by a
> copy, unless the copy had exactly its values.

The user answers with `--column=TABLE.OLD=NEW`, which each such clash names. From now on a needless clash is no bug, and gets no new inference.

## What building it showed

- **Gained** includes a namesake and an inexact copy. After `a` and `b` are dropped and a copy of `b` takes the name `a`, no column is unpaired but `b`.
- **Gained** also includes [an older column that was filled](bugs/copy-into-older-column-loses-value.md), which only the rows can tell.
- **A squash would forget that a copy was inexact,** since it says only `Carried over:`. So it adds `Copied inexactly:`, which earlier releases ignore.
  Squashes that they have made still count as exact. To call the copy a new column needs no new line, but by reading, `--theirs` would then reset it.
- **A copy of only NULLs is not exact.** Its `UPDATE` makes no commit, so it has the bytes of an unrelated column that took the name. To let it pass showed no wrong merge
  in 7,000 random ones with only additions, drops, renames and moves, and refused 8 fewer. But the wrong history is easy to write, so it clashes.
- **An inexact copy that both sides made** is one column, as before. Neither side has the old values any more.
- **The flag speaks of the side that changed the columns.** Applied to both, `a=b` would also move the other side's `a`. If both changed them, they must have done so alike.
- **A stated pairing can oust a sure one.** The ousted column's values then clash until it is stated too.
- **Where a whole table is in doubt,** each doubtful column must be stated. The clash offers namesakes, and not the guess, which is what crosses columns.
- **The flag is not stored.** A later merge across the same migration needs it again.

## Measured

Each seed gives one history and two merges. The judge is the same, and the seeds are new.

| History written by | Seeds | Merges | Wrong at 62e3f35c | Wrong now |
|---|---|--:|---|--:|
| This release | 700000 to 700999 | 2,000 | 39 of the first 1,000 | 0 |
| This release | 2,500 each from 710000, 720000 and 800000 | 15,000 | not run | 0 |
| 62e3f35c | 760000 to 760999 | 2,000 | not run | 0 |
| Dolt 2.3.0 | 250 from 740000, and 400 from 810000 | 1,280 | not run | 0 |
| 49fb151c | 750000 to 752499 | 5,000 | 75 of the first 2,000 | 1 |

Of those first 1,000 merges, 20 were right before and are refused now. The runs from 750000, 800000 and 810000 had the final code, and the others lacked the mend that follows.

The rule is no proof against columns that only change places. The histories of 49fb151c had two such cases. [One](bugs/old-revert-of-rebuild-crosses-inner-branch.md) had passed by an
exemption in an older guard, which is deleted. [The other](bugs/unmarked-revert-tells-too-little.md), in the table, is an unmarked revert that looks like an `UPDATE`.

`TestNoValueIsLostOrMisplacedAcrossRandomMigrations` is such a test, with picks, squashes and tables without a primary key. After each clash that names the flag
it states the truth. With 2,500 seeds, 4,852 of 7,500 merges were right by themselves, and 2,490 named the flag. The flag made them right, but for edits of dropped columns, which must clash.

## Cost

A merge across a copy reads the table as it was before the drop. For one new row in 262,144, on two shared cores, that took 22 to 23 ms in three runs, and 4 to 5 ms at 62e3f35c.
It took 280 to 359 ms while each row was decoded; now equal bytes of one type are not.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

A value follows its column through renames, and by name through a table that is loaded again. An edit of a dropped column clashes,
and a new row merges without that column. But **if a side has lost a column and has gained any, a value in the lost column clashes. So does
one in a column that was replaced by a copy, unless the copy had exactly its values,** and those were not all `NULL`. A `NULL` is a value if a default
would take its place, and to delete a row with such a value clashes too. An older column counts as gained if it got the lost values, its first values,
or most of those that it lacked. If both sides have lost and gained alike, the table clashes where just one has the new column's default. Reverts and
cherry-picks follow the same rule.

In `--column=TABLE.OLD=NEW`, `OLD` is the name before one side changed the columns, and `NEW` the name after; a revert goes from the later name to
the earlier. Repeat the flag for each column. `NEW` must hold every value of the type of `OLD`, and values are carried as they are. Put a name that
has a dot or `=` in backticks. The flag holds for one call, with one revision or range, and fails if there is nothing to pair. The preview does not take it.
If the branch has `NEW` already, `--column=TABLE.NEW=` gives up its values there; to keep them, run the `UPDATE` on the branch too. Give the flag unasked if `NEW` was
computed from `OLD` before the branch began, or over values of its own, or if `OLD` had only `NULL`s: that looks like a plain `DROP`.

A commit of Dolt's or of an earlier release may stand for several steps. A value also clashes if that has emptied its column, and the table
does if that may have exchanged names. [Some such commits](../docs/known-issues.md) look like an `UPDATE`. Squashes, cherry-picks, reverts and amends
that are made here keep their steps known by lines in their messages, such as `Carried over:`.
