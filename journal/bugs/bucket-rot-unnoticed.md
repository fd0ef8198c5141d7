# Rot in a bucket is shared by every later backup

- **Grade:** 3
- **State:** open

**Found by** a reading of the project's own journal, at 49fb151c.

**How it showed.** An object's bytes change under the same ETag. Each later `seed` to that path succeeds, and only `restore` finds the
damage.

**Cause.** `seed` trusts an unchanged tag.

**Fix.** None yet. To be sure, each `seed` would have to read the whole backup back. `restore` now keeps what it has fetched.

**Test.** An expected failure in `TestBackupsInObjectStorage`.
