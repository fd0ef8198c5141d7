# A load skips rows as duplicates although they are deleted before it lands

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** Another session emptied the table during an autocommit `LOAD DATA`. The load succeeded, without the
rows that it had skipped.

**Cause.** The statements whose reads are checked were taken to be those that can run again, and a load cannot.

**Fix.** The reads of every statement that writes are checked.

**Test.** `TestALoadChecksTheRowsThatItSkipped`.

**Cost.** Such a load gets error 1213, and must be sent again.
