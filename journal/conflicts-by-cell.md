# A conflict costs only its cells

**Problem.** A model-run trial as a map publisher lost an editor's rename to `--theirs`, because another had moved the same point. Their edits were of different columns, but both had
set `updated_at`, so the row conflicted, and the winner took all of it. A duplicate unique key was also missing from the preview.

## The rule

| Both sides changed | Result |
|---|---|
| A column with `ON UPDATE` | The later time, whoever wins. If one is `NULL` it conflicts like any other |
| A JSON object | The winner has the keys that conflict. Taking the whole document would lose a rename in the tags, which is the same complaint |
| A column that one side may have dropped and added again | The winner has it, if the other side wrote to it. The cell looks untouched, so it is treated as changed |
| A row that one deleted, that both added, or whose table one replaced | The winner has the row. These are not two versions of one row, and a mix would be a feature that nobody made |

Racing transactions clash as before. A mixed row can break a check that neither side's row does, so some merges with a winner are now refused that used to land.
Falling back to the whole row there was rejected, since it would drop an edit without a word.

## The preview

| Way to find what would break | Verdict |
|---|---|
| Reason from the three sides: a new child whose parent the other side deleted, and so on | Not built. It is a second copy of each constraint, and must also know which rows survive |
| **Carry the merge out on scratch chunks, and note what it refuses** | Built. It cannot disagree with the merge |

The preview has no flag, so it tries `--ours`, and `--theirs` too if any row needed a winner. Such rows are listed among the conflicts, since a script that waits for an empty preview
should see them. A table of their own would have kept Dolt's columns exactly, and hidden them from that script.

Trying a merge builds trees, and 64 MiB of memory would have ended at some thousands of scattered rows. So the scratch now goes on in a temporary file.

An independent, model-run test timed the summary on a replica. The table has 524,288 rows and a unique index, and each side edits 52,000. Cells are three runs in ms, on three busy cores, not alternated.

| | Before | With the trials |
|---|--:|--:|
| No conflict; the merge itself takes 561 to 707 | 536 to 617 | 1,336 to 1,509 |
| One conflict, so two trials | 528 to 544 | 4,051 to 4,675 |
| 52,000 duplicate keys | 487 to 504, and it lists none | 2,511 to 2,645 |

A table without any constraint paid that too, and is now left out of the trials: one with no unique index, check, generated column or foreign key, whose schema neither side has changed.
With a plain index in the unique one's place, the summary went from 237, 247 and 292 ms to 111, 114 and 133, and with one conflict from 527, 518 and 595 to 105, 113 and 119.
A side with a commit of Dolt's is still tried, since that may have replaced a column.

## Checks

`TestAMergeWithAWinnerGoesByCellAndThePreviewForeseesItsRefusal` makes 120 seeded merges on a table with a unique key, a check and a foreign key. A model of twelve lines gives each result,
and the preview must foresee exactly the refusals.
