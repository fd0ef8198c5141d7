# A statement that is run again stores its row under an older key than the row that it read

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of 99fde85b. No release had it.

**How it showed.** Four clients each sent `INSERT INTO ledger (balance) SELECT balance + 1 FROM ledger ORDER BY id DESC LIMIT 1` 50 times. All
200 were confirmed, and the last balance was 163.

**Cause.** [A second run used the keys of the first](second-run-uses-up-keys-and-bytes.md), although it had read rows with higher ones.

**Fix.** It uses them only if the table's counter has not passed them. The search of the index for free keys is gone.

**Test.** `TestASecondRunUsesTheKeysOfTheFirstUnlessARivalHasPassedThem` in `internal/sql/server`, which had asserted the lower keys.

**Cost.** A statement that is run again beside another writer of its table leaves a gap in the keys.
