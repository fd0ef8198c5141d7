# Rot in a bucket is shared by every later backup

- **Grade:** 3
- **State:** fixed

**Found by** a reading of the project's own journal, at 49fb151c.

**How it showed.** An object's bytes change under the same ETag. Each later `seed` to that path succeeds, and only `restore` finds the
damage.

**Cause.** `seed` trusted an unchanged tag.

**Fix.** `seed` reads and checks every object that the new backup shares, and sends again what is unsound. The tags are gone. Objects that
the new backup does not use are no longer read at all.

**Test.** A case of `TestBackupsInObjectStorage`, which was an expected failure.

**Cost.** Each `seed` downloads what it does not upload. With damage, the node makes its seed twice.

**Weighed, or tried and failed.** Reading a share of the objects at each `seed` is cheaper, but some backups would still be false.
