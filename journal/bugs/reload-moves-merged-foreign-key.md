# After a reload, a merged foreign key held another column

- **Grade:** 1
- **State:** fixed

**Found by** a model's search for other uses of tags across commits.

**How it showed.** A table whose columns had passed on a name was reloaded on main. A branch added a foreign key on `a`. After the merge it
was on `b`.

**Cause.** A foreign key names its columns by tags, and the reload had given that tag to another.

**Fix.** The merge gives each side's keys the tags of the merged tables, by their [lineage](../which-column-is-which.md).

**Test.** `TestAForeignKeyKeepsItsColumnWhenTheOtherSideReloadedTheTable`.

**Cost.** None.
