# A resumed `restore` trusts bytes whose sync failed

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test on ext4 over a failing device, at ef40ef08. No release had it.

**How it showed.** A `restore` was killed while it waited for a sync, which then failed. The same command went on from its files and succeeded. Once the
filesystem was mounted again, the restored pack and log failed their checksums. Three lesser faults came with it:

- A kept file with an unreadable sector failed every later try.
- A kept file that was a hard link was written through, which destroyed the other name's content.
- `serve` took a half-restored directory for an empty one and made a new store there, which `restore` then refused to overwrite.

**Cause.** A file whose sync failed was removed, but only by a process that lived to see it. The next one hashed the page cache, and its own sync succeeded:
see [failed syncs](../failed-syncs.md). The store ignores names that are not its own, so it did not notice the folder.

**Fix.** Each try makes every file afresh. It copies what can be read of the old one, and asks the bucket for the rest. No store is created beside `restore.unfinished`.

Naming a file only after its sync was not chosen: a killed `restore` would lose the files that it was fetching.

**Test.** `TestARestoreWritesAgainWhatAKilledOneFailedToSync` and `TestARestoreFetchesAgainWhatItCanNoLongerRead` in `internal/cli/bucket`, and
`TestBackupsInObjectStorage/an_interrupted_restore_is_no_store,_and_the_next_goes_on_from_it` in `test/operations`. All were seen to fail without the fix.

**Cost.** A resumed `restore` writes what it keeps a second time, and needs room for a second copy of the four files in hand. If it is killed while it copies
one, the rest of that file is fetched again.
