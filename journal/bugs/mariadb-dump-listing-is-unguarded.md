# A dump is empty if its node goes stale just before `SHOW TABLES LIKE '%'`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix of empty dumps,](stale-node-dumps-nothing.md) at 7405e221. 49fb151c has it too.

**How it showed.** Debian's `mariadb-dump` wrote no table and ended with success. The node had gone stale within the one round trip
after the tool chose its database.

**Cause.** That fix knew the tools' listings by their texts, and missed this one.

**Fix.** After any read that was refused as stale, a dump tool's connection refuses all further statements.

**Test.** In `internal/sql/server/dumptools_test.go`, and the finder's script.

**Cost.** A dump cannot go on after one such refusal, even with `--force`.
