# A changed row crosses only known steps

## The problem

Three rounds of rules inferred which column or row is which, and each bred the next loss. At 10173b19, independent, model-run tests had
15 scripts in which a merge took the unknown for known and stored wrong rows. Eight of them needed no publication and no message. A copy that took
a name counted as the original, even as a key. A reload was compared only in the columns that were left. The types between two commits were skipped.
An empty table proved that a default was no placeholder. And [the search for backfills](bugs/copy-into-older-column-loses-value.md) could not see a copy of NULLs.

## The rule

The steps that a changed row may cross are [listed in the manual](../docs/reference/tables.md#merging-across-changed-columns). Anything else clashes.
Rows are compared to add a clash, or to see that a reload has a row as it was. They no longer pair a column.

| Gone | In its place |
|---|---|
| The search for backfills of older columns | Any value in a lost column clashes |
| Exact and inexact copies, heirs of a name, and columns that may have been renamed | A copy is a new column |
| The merging of a column that was added again within one layout | It is a lost column and a new one |

## Options

| Option | Result |
|---|---|
| Keep exact copies, and refuse only copied keys | It mends one script. `TRIM(name)` on tidy rows still passes for a copy, so the branch's untidy value would go in as it is |
| Refuse every type that is not wider, and keep no history of types | Not built. It refuses `CONVERT TO`, which merged rightly, and misses `DOUBLE` to `INT` and back |
| Convert each value through each type | Not built. Five places convert, and a squash would have to store the types, which a publication must not show |
| Count a column as replaced after two steps, if one leaves its kind (ead9e716) | It refused everyday widenings such as `DATE`, `DATETIME`, `DATETIME(6)`, and named no flag that helped |
| **Pass over steps without a trace, list those that keep the meaning, and let the flag convert exactly** | |
| If both sides dropped a column, clash wherever one has put its value in an older one (ead9e716) | The random test met that by chance, as a flag that is set to the value of a dropped flag |
| **Ask the side's last version with the column whether it had edited the row** | The former test remains only for a drop that came in one commit with writes |

Two guesses were wrong. That a `NULL` in a column which a reload lacks needs no comparing: another row had that key. And that a dropped
formula's results are values like any other: it refused each new row across an everyday drop.

## Measured

`TestAMergeEqualsTakingTheRowsThroughTheSameStepsOrClashes` runs one to four random steps on one side, directly, by a merge or by a squash, and some on both. Its oracle runs
the same statements on the other side's rows. A third of its histories have only listed steps, and must merge with no flag unless they write to a dropped column.

Of 4,500 histories, 2,963 merged rightly, 1,484 clashed, 53 could not run, and none was wrong. Before the change, 8 of the first 300 failed.

## Cost

A new row with a value in a dropped column needs `--column=TABLE.OLD=`, and so does the revert of a delete from before the drop. A column that was rebuilt
by a copy needs `--column=TABLE.OLD=OLD`. The flag is not stored, so each branch that is older than the migration needs it once.

Three runs each, alternating, on three shared cores:

| | Before | After |
|---|--:|--:|
| One new row across a `DROP` from 262,144 rows; now refused, and run again with the flag | 263 to 332 ms | 3.9 to 5.6 ms |
| A merge of one row, with no migration | 1.4 to 1.8 ms | 1.4 to 1.7 ms |

## Corner cases

- A new row's `NULL` in a lost column is a value if a new, nullable column has a default. It is none beside an older column, whatever was copied into that.
- To delete a row clashes if it has a value in a lost column and any was gained, or if the other side changed that value before its drop. A squash hides the latter.
- If both sides have lost and gained alike, the table clashes where just one has the new column's first value.
- In `--column=TABLE.OLD=NEW`, `OLD` is the name before one side changed the columns, and `NEW` the name after; a revert goes from the later name to the earlier.
  Put a name that has a dot or `=` in backticks. The flag holds for one call, with one revision or range, and fails if there is nothing to pair. The preview does not take it.
- A step that [trims or pads](bugs/padded-step-is-skipped.md) makes the column another, unless the last type does that too.
- No flag carries an `ENUM` or `SET` into a number, which would give its place. Run that migration on both sides.
- If both sides have loaded the table anew under other keys, a row that only one of them loaded counts as new, though the other may have deleted it.
- A commit of Dolt's or of an earlier release may stand for several steps. [Some such commits](../docs/known-issues.md) look like an `UPDATE` or a widening.
