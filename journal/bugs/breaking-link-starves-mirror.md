# A mirror never gets a big commit over a link that breaks now and then

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of fresh fixes, at 5e2b657. 9cc68fa has it too.

**How it showed.** A commit of 30 MB never passed a link of 1 MB/s whose connections were reset every 10 s, or that was
down for 4 s in every 24.

**Cause.** A download that broke off began again at its first byte, and sixteen shared the link. A failed round read
Dolt's journal again from the cursor, which moves only with a ref.

**Fix.** A download goes on from the bytes that have arrived. The leader remembers how far it has read the journal, and
goes on from there if the cursor is the same and the journal still has that place. Moving the cursor itself was weighed
and left out, since each move is an entry of the log.

**Test.** `TestADownloadGoesOnFromWhereItBrokeOff` and `TestAMirrorGetsThroughALongJournalOverALinkThatKeepsBreaking` in
`internal/dolt/mirror`. The script that showed it passes, in both its cases.

**Cost.** None. A new leader still begins at the cursor.
