# `promote` that is killed between a relay's files can neither be run again nor served

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run review of promotion and backups, at 9cc68fa.

**How it showed.** After the key or the certificate was written, the node's files did not fit each other.

**Cause.** Three files are replaced one by one, and opening the node checks them.

**Fix.** With `--yes` and `--dir`, a node that cannot be opened first gets a key and certificate that fit its
configuration, if it trusts that authority.

**Test.** `TestPromoteIsRunAgainFromAnyPoint` in `test/operations`, seen to fail with the fix taken out. The script that
first showed it passes.

**Cost.** None.
