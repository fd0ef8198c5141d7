# A big `COMMIT` on a primary whose disk has just filled gets error 1105, and not 1297

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run check of clients' records under faults, at 66ed37d and a2eff72: four times in three storms.

**How it showed.** "keep a shipment: no space left on device for data in transit", or "write ....pack: no space left on device". The
message said rightly that the transaction was rolled back.

**Cause.** Not traced. It seems that the want of room is met while the commit's chunks are stored, before the check that gives 1297.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.

**Known issue.** A big `COMMIT` on a primary whose disk has just filled can get error 1105, and not 1297. It was rolled back, so run
the transaction again on another primary.
