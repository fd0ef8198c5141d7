# A new node refuses `AS OF` a time that the others answer, and now and then `AS OF NOW()`

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check of clients' records, which saw one error 1049 on a fresh replica after a promotion.
That run was not repeated; the cause below was found by reading, and shown with real processes at adbe729a.

**How it showed.** After a quiet spell longer than `min_history`, a new replica gave error 1049 for a time in that spell.
`NOW()` has whole seconds, so it can lie just before the first entry that such a node has, such as a promotion's.

**Cause.** A node that prunes keeps the time of the last entry that it dropped. A node that was copied never had that entry, and
could not tell that nothing had changed between it and its first one.

**Fix.** A snapshot and the end of a backfill bring that time. A first try noted it after the last records, and a read that waited
for those was still refused.

**Test.** `TestANewReplicaAnswersAsOfAQuietTimeBeforeItsLogBegins` in `test/operations`, seen to fail without the fix.

**Cost.** An optional field in two messages, which an earlier release neither sends nor reads, and one more write of the manifest
for each.
