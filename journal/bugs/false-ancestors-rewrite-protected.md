# A false list of ancestors rewrites a protected branch, and opens a hidden commit

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** A commit whose parent was an earlier one landed on a protected main as a move. One that named a
hidden commit's list opened it to `AS OF`.

**Cause.** Nothing compared a pushed commit's height and list of ancestors with its parents.

**Fix.** Each new commit of a push is checked: its height is its parents' plus one, and it lists no ancestor that they
lack. A hidden list is also withheld like any other chunk. A mirror's source is trusted, as an admin chose it.

**Test.** `TestACommitDescendsOnlyFromItsParents` in `internal/dolt/remote`. It was seen to fail without the fix.

**Cost.** A diff of two lists for each pushed commit.
