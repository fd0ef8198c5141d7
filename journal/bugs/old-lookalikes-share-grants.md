# Two databases of 9cc68fa that differ like `İstanbul` and `istanbul` still share grants

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model's reading of the fix for [grant-opens-dotted-twin](grant-opens-dotted-twin.md), at b8a9ce9.

**How it showed.** 9cc68fa made both databases. After the upgrade, a user with a grant on one read and dropped the
other. Branches are not affected: their names are ASCII, and letter case counts in their patterns.

**Cause.** A grant is stored in lower case, which is the same for both. The first fix only kept new pairs from being
made.

**Fix.** A login's rights leave out each grant that names two such databases, until one is dropped. Telling `İ` from `i`
in grants was the other way, but would have revoked the grants on every database with an `İ`, pair or not.

**Test.** `TestAGrantThatNamesTwoOldDatabasesOpensNeither` in `internal/model/access`. Seen to fail without the fix.

**Cost.** The users of such a pair lose both until an admin copies one to another name and drops it. A node whose
cluster has users lists its databases once for each position at which it checks rights.
