# `gc --full` fills the disk beside a backup or a reader, and writes stop

- **Grade:** 1
- **State:** fixed

**Found by** two independent, model-run tests, at 790b9cba. It was in no release.

**How it showed.** A disk that was 52% full had a `seed` on it. An erasure of 21 KiB took it to 88%, and every write got error 1297 until the backup was removed. An open transaction, or a Dolt clone of the last ten minutes, did the same for as long as it lasted.

**Cause.** Each pass was granted half the reserve and one pack anew, and passes went on while they got further. Nothing asked whether the old packs had gone.

**Fix.** A pass copies only what leaves the disk short of *filling*. It may borrow from the reserve only after a pass whose replaced files have all gone, and never for a pack that has a second name.

**Test.** `TestAnErasureDoesNotFillTheDiskBesideWhatKeepsTheOldFiles` in `internal/store`, seen to fail.

**Cost.** On a disk that is filling, an erasure takes one more pass. Beside a backup or a reader it exits with 2 sooner. A reader that begins between two passes can still keep the room of one.
