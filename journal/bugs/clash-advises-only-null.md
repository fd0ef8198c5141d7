# A clash advises only the flag that loses the value

- **Grade:** 3
- **State:** fixed

**Found by** a review of the advice that clashes give.

**How it showed.** Main took a column through `ENUM`, `VARCHAR` and `INT`. The merge of a new row was refused, and first advised `--column=TABLE.V=`, which stores `NULL`.

**Cause.** No flag carries a member into a number, so that offer was left out without a word.

**Fix.** The clash says so, and first advises to run the migration on both sides.

**Test.** `TestAClashSaysThatNoFlagCarriesMembersIntoANumber` in `sql/server`, seen to fail. It also follows the advice.

**Cost.** None. The flag still stores `NULL` for one who says that the column is gone.
