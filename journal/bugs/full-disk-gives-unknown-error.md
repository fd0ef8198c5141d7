# A big `COMMIT` on a primary whose disk has just filled gets error 1105, and not 1297

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check of clients' records under faults, at 66ed37d and a2eff72: four times in three storms.

**How it showed.** "keep a shipment: no space left on device for data in transit", or "write ....pack: no space left on device". The
message said rightly that the transaction was rolled back.

**Cause.** Only the last step of a write called a want of room a refusal. Staging chunks, sorting in temporary files and sending a
commit ahead passed the disk's error on as it was.

**Fix.** Where errors get their numbers, a full disk or a used-up quota gives 1297, and `Unavailable` to a Dolt client. A write that
happened, or may have, still gives 1180. Requests over HTTP keep status 500, since the survey before a promotion takes a node that
answers 503 for one that is down.

**Test.** `TestAFullDiskRefusesAWriteAsOneToTryAgain` in `internal/sql/server`, seen to fail without the fix, and
`TestAnImportThatDoesNotFitIsRefusedAsOneToTryElsewhere` in `test/faults`.

**Cost.** None.
