# A renamed table generates a key that it has on another branch

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of counters, at 10173b19.

**How it showed.** A branch imported keys. Main renamed that table to a name under which another table had drawn since, and generated one of those keys.

**Cause.** How far the branches had been read was kept for the name. The other table had not looked for this one's former name.

**Fix.** It is kept for each tag, on a node and in the group's counter. A voter that draws for a follower no longer counts as having looked for other names.

**Test.** "a renamed table passes over its values on other branches" in `counters.txt` of `sql/server`, seen to fail.

**Cost.** The first draw of each table after an upgrade reads all branches, or their census.
