# Two branches generate one key after one has exchanged the names of two tables

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of counters, at 10173b19.

**How it showed.** A table was set aside and made anew, and a branch exchanged the two names. Both branches then generated key 2 for the same table.

**Cause.** The two have one tag, and where both branches had both names they were taken for two tables.

**Fix.** They share their counters if both differ between the branches, and their columns are the same.

**Test.** "two tables that have exchanged their names on one branch give no value twice" in `counters.txt` of `sql/server`, seen to fail.

**Cost.** A table and the one that it has replaced leave gaps if both are written on different branches.
