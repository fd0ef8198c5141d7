# One overwritten object spoils every later backup

- **Root:** 11
- **Grade:** 2
- **State:** fixed

**Found by** a model-run trial of the runbook, before the command was released.

**How it showed.** An object was replaced by other bytes of the same length. Each later `seed` to that path succeeded, and
`restore` refused them all.

**Cause.** A file counted as present by its name and size.

**Fix.** `latest` records the ETag of every sound file. One with another tag, or with none on record, is read and checked, and
sent again if it is damaged. Trusting a file without a record was tried first, and missed those that an interrupted upload left.

**Cost.** After an interrupted `seed`, the next reads back what that had sent. Rot under an unchanged ETag is found only by `restore`.

**Test.** `TestBackupsInObjectStorage` in `test/operations`.
