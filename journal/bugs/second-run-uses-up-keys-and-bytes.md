# The first run of a statement uses up the keys and bytes that its second needs

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** An autocommit `INSERT ... SELECT` of 20,000 rows met an update of its source. It got error 1467 on an
empty `SMALLINT` table. Likewise 12 MB got 1197 under a limit of 20 MiB.

**Cause.** The second run drew new values, and the first run's chunks and files still counted.

**Fix.** A run uses the values of the one before, unless the table now has a row among them [or above](rerun-takes-older-key.md). It gets the whole limit,
and the earlier files are freed. The chunks stay while they are within the limit, since the other voters may have them
already.

**Test.** `TestAFirstRunUsesUpNeitherKeysNorBytes` and `TestASecondRunUsesTheKeysOfTheFirstUnlessARivalHasPassedThem`.

**Cost.** A statement that runs again may stage twice `max_transaction_bytes`.
