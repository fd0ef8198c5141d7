# An `ENUM` or a `SET` is compared with a constant date or time by its number

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6, after 49fb151c.

**How it showed.** `term = DATE '2024-01-02'` missed the member `'2024-01-02'`, and `>` gave every row. It showed in a search
for a listed issue, that `text_column = DATE '...'` gets error 1292 at a row that is no date. That did not show in any query,
and in a write MySQL gives the error too.

**Cause.** The conversion of members left out constants, and that of constants left out members.

**Fix.** `compareMemberWithMoment` takes the member's name.

**Test.** `TestATextOrAMemberBesideADateLiteralIsReadAsADate` in `internal/sql/compat`, for five kinds of column by eleven
conditions. It was seen to fail, and passes on MySQL 9.6.

**Cost.** A stored definition keeps its values, and a new one with such a comparison is refused.
