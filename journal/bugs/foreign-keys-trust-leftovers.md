# In a table without a primary key, a foreign key takes a leftover entry of an index for a row

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading, at 49fb151c.

**How it showed.** With an entry that an upgraded Dolt may leave behind, a merge kept a child whose parent was gone, and a `DELETE` missed a
child.

**Cause.** Such a table's indexes are not compared with its rows. Reads pass over leftovers, but foreign keys stopped at the first entry.

**Fix.** They look for the entry's row, and go on if there is none.

**Test.** `TestForeignKeysPassOverTheLeftoversOfATableWithoutAKey`, seen to fail. It makes the damage itself: no newer Dolt was run.

**Cost.** One more lookup for each search of such a table.
