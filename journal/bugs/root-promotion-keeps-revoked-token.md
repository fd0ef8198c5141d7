# Run as root, `promote` takes a service account's restored volume for a survivor

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** A primary's whole directory was put back, with no reboot, and promoted by root. A token that had been
revoked admitted a replica again.

**Cause.** The milestone in memory is named by the account that keeps it, and `promote` looked only for its own.

**Fix.** It also reads those of the accounts that own the data directory, the configuration and the milestone's file.

**Test.** `TestRootTellsTheRestoredVolumeOfAServiceAccountFromASurvivor` in `test/operations`. It needs root.

**Cost.** None.
