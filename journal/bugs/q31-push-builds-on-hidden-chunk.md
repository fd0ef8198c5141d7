# A limited user who knows a chunk's address can push a commit that reads it

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** reasoning, in the journal of 9cc68fa.

**How it showed.** A pushed commit could name a node of a hidden table, whose address a user knows from an old clone,
and then read it.

**Cause.** Only commits, tags, root values and tables had to be brought by the push. Searching for the rest seemed to
need a walk of the database.

**Fix.** A push may build only on chunks that are known to be in the user's reach. To deny having a chunk is always
safe, so the answer to `HasChunks` comes from a search that may give up. It goes breadth first from the visible heads,
never below the level of what is wanted, and last into the chunks that Dolt has just asked about, which are the
unchanged ones. So a push of one row reads about one path of the old tree. Only a `Commit` that relies on something
which the node has forgotten showing takes the full search.

**Test.** `TestAnAddressIsNotEnoughToBuildOnHiddenRows` in `internal/dolt/remote`. It was seen to fail without the fix.

**Cost.** A limited user's push reads more on the node, and uploads chunks that the node has only in history or out of
that user's sight.
