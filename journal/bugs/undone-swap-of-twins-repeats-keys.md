# Keys repeat after a swap of two tables that were created under one name is undone

- **Grade:** 2
- **State:** open

**Found by** a review of [a table's former names](../auto-increment.md#a-tables-former-names).

**How it shows.** A table is renamed, and another is created under its first name. A branch gives the older one that name again, inserts rows, and is reset to before the swap.
The older table then generates the same keys again.

**Cause.** Both tables have one tag, so the record of names cannot say which of them drew under the first name. It is taken to be the one that has the name now.

**What was tried.** Nothing was built. To [count by the tag](../auto-increment.md) would mend it, but a rotated log would then never count from 1 again.

**Test.** `TestAnUndoneSwapOfTablesThatWereCreatedUnderOneNameRepeatsNoKey`, an expected failure.
