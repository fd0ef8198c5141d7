# When both sides migrate

## The problem

In a model-run trial as a map publisher, 9 of 18 everyday migrations made the merge of an open branch fail. Any two different changes of one schema did,
such as a column on main and an index on the branch. So did a renamed table, a new collation, and Django's `AddField` beside a new row.
[The unreleased tree](unreleased/81774e5b/merging-rows-that-changed-shape.md) merged most of these, but it paired columns by tags, which main had given up for [lineage](which-column-is-which.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Port the unreleased merge | It replaces the merging of rows, and with it the guards of [the last rule](the-last-rule-of-merges.md) |
| Give both sides the merged schema, and merge them as sides that migrated alike | The values of a dropped column would be gone before any guard saw them. One side's `NOT NULL` would also refuse the other's rows before its own edits had filled them |
| **Run one side's migration on the base and on the other side, and add its constraints last** | Then only one side has migrated, so every guard holds as it is |

The schemas are merged after each column has got one tag on all sides, so that code knows nothing of history. It comes from the unreleased tree, with most of its tests.
The migration that is run must follow from its schema alone: it drops nothing that the other side has, and each new column has one constant default. If neither side's does, the table clashes.

- **A column that both sides added** has no version in the base. Its life now keeps its first definition, which serves as that. So a branch that ran `ADD` merges with a main that also ran `MODIFY`.
- **A renamed table** is followed if the lineage gives it one new name, and no other table has had the old name since.
- **Another collation or a narrower type** is judged by value: it must convert back to itself. A value that does not refuses the table and has no winner, which is simpler than a conflict of a cell.
- **Django's `AddField`** adds a default and drops it. The lineage knows that first default, and the migration would have given it to the branch's row. But the same steps are used with a placeholder
  that an `UPDATE` replaces, and [to invent a value was a bug](bugs/merge-invents-values.md). So every row of that side must still have it. At first half of the base's first 256 rows sufficed,
  and an independent, model-run test got the placeholder after a backfill of few rows. A backfill cannot be told from a later edit, so one edit of the column now refuses new rows, until the branch has run the migration too.

## What the model check showed

`TestNoValueIsLostOrMisplacedWhenBothSidesMigrate` gives each side the same zero to two migrations, and then up to four of its own, among copies, reloads, swaps, reverts and squashes.
Each value spells its column. The judge merges three tables cell by cell, and knows nothing of the history. An older branch is then merged with the result.

I had thought that a new column is safe if the lineage calls it new. It is not, since it may be a copy. Each row below now clashes.

| Found | In | What the merge did |
|---|---|---|
| Both dropped a column, and one had first copied it | 8 of 1,000 | It kept a column that a side had dropped, or had it under two names |
| Both added a column, and one then moved it by a copy | 4 of 1,000 | It had the column twice |
| Both added a column, and one dropped it and used the name again | 1 of 2,500 | It joined two columns |
| One side's copy had the name of the other's new column | 2 of 8,000 | It joined two columns |

The check also found [an older bug in `--column`](bugs/stated-drop-applies-to-both-sides.md). With the final code and `-merge-seeds 150`, of whose 15,000 seeds 7,000 were new:

| Merge | By itself | With `--column` | Refused | Wrong |
|---|--:|--:|--:|--:|
| Of the two sides | 5,037 | 1,691 | 8,272 | 0 |
| Then of the older branch | 3,637 | 1,082 | 1,991 | 0 |

Most of these histories are far from everyday, and many have true conflicts. The judge takes namesakes that both sides added for one column, as the manual does.
`TestMergingMigratedBranchesEqualsMigratingFirst` covers types, formulas and indexes, whose merges must succeed. In 500 seeds one crosswise merge was refused: its ancestors
needed `--column`, which is not stored. The earlier check of one side's migrations found no wrong merge in 1,200, nor in 160 whose history Dolt wrote.

`TestRandomMergesPicksAndRevertsGiveTheModelsRowsOrClash` now merges columns three-way in its model too. It failed once, at a merge, and the reason was not kept. Well over 50 further runs of
the same seeds passed, as did 1,500 seeds. It took any answer with "error" in it for one, and a hash spells that about once in 1,000 runs. That is mended, but it is not proved to be the cause.

## Measured

Of 21 everyday pairs of migrations, through the `mysql` client, 1 merged at da4e7e51 and 21 do now. They are not the trial's 18, which were not kept. Dolt 2.3 cloned, checked and read each result.

The branch has one new row and one edit. These are the least and the most of six merges, three each way, in ms, on three cores of a busy machine.

| Main | The branch | 1,024 rows | 524,288 rows | Main's `ALTER` of those |
|---|---|--:|--:|--:|
| renames the table | | 1.1 to 1.4 | 1.1 to 2.8 | 1 |
| changes the collation | | 1.2 to 1.5 | 1.2 to 1.9 | 749 |
| runs `AddField` | | 2.4 to 3.2 | 2.3 to 9.5 | 1,036 |
| adds a column | adds an index | 1.6 to 2.2 | 2.0 to 4.7 | 4 |
| adds two columns and an index | adds the first | 1.8 to 2.4 | 1.9 to 5.7 | 190 |
| adds an index | adds another | 2.4 to 2.9 | 113 to 205 | 205 |
| adds a check | adds another | 3.1 to 4.4 | 477 to 591 | 233 |
| adds a column with a default | adds another | 8.8 to 10.8 | 2,224 to 2,542 | 1,232 |

The last rewrites two tables, the base and one side. `dolt_schema_diff` took 1 to 4 ms at both sizes.

## An independent check

A model-run test wrote its own judge from the manual, with both sides editing and migrating a child and its parent, also in Dolt. Besides the placeholder above, it found no wrong cell.
It found that a foreign key clashed if one side renamed a table and the other its second table or its column, and that the preview was empty before any clash over a key's definition or a name.
A delete also clashed with a row that had only got a placeholder, if both sides had migrated, so a winner could bring that row back. All three are mended.
The last mend lost a row, as a second reading found: in a table without a key it took two copies of a row for the base's one. It now needs rows that have an identity.

## What is left

- A backfill that changed none of the older rows which are still there leaves no sign, so a new row gets the placeholder.
- A copy that is created under another name and swapped in still clashes. The unreleased tree paired it by name if its rows proved it; those tests were not taken.
- Sides that narrowed a type alike keep main's stricter rule, so two cases of that tree's tests now expect a clash.
- Each side dropping another column clashes. It would need the guards of lost values to run in both directions.
- A text column that one side adds keeps its collation, though the other has converted the table.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

Merging two schemas may take twice as long as one side's `ALTER TABLE` did.

| The table clashes if | Do |
|---|---|
| the sides changed one part in different ways, or one dropped a column that the other changed, indexed or checked | make them agree |
| each dropped a column that the other has, or added one whose default varies or was changed | run one of those migrations on both |
| one renamed or dropped a column that both added | the same |
| one dropped a column and added it again, both dropped one and only one added another, or the reverse | give [`--column`](../docs/reference/tables.md#merging-across-changed-columns) |

Flags name a renamed table as the current branch does. A broken constraint that the preview cannot tie to a row counts as a clash of schemas.
