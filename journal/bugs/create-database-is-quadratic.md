# `CREATE DATABASE` takes longer with each database that exists

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19.

**How it shows.** The first 200 take 0.4 s of CPU, and the 200 up to the 2,000th take 7 s. 5,000 were not done in four minutes.

**Cause.** To refuse a name that differs from another in letter case alone, `findTwin` in `model/reflog` lists all databases, with one seek for each.

**Fix.** None was tried. Branches are searched spelling by spelling. For databases that needs a seek by prefix in each `reflog.Catalog`, and all of Unicode's cases. The check
also decides what the log takes, so its answers must stay the same.

**Test.** `TestADatabaseIsCreatedWithoutListingAllOthers` in `internal/model/reflog` has the expected failure.
