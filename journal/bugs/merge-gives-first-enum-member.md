# A merged row gets the first member of a required ENUM

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main added `status ENUM('closed', 'open') NOT NULL DEFAULT 'open'` and dropped the default, as Django and Alembic do. A branch's new row merged as `closed`. After an add, a backfill and `NOT NULL` it got the first member too.

**Cause.** An `INSERT` may leave such a column out, so the merge took it for one with a default, and skipped its rules for required columns.

**Fix.** An `ENUM` is required like any other column. If it was added without a default, its first member at that time counts as its first default.
The first version refused a new row even then, if the table was empty. An existing script test caught that.

**Test.** `TestANewRowGetsNoMemberOfAnEnumThatTheMigrationDidNotGive`.

**Cost.** Once a row has another member, a new row of an older branch is refused until that branch has the column too.
