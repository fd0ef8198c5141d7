# One flipped bit in the version digit of `MANIFEST` keeps a follower down

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** The node exited at every start, and named a later format.

**Cause.** The checksum does not cover the title.

**Fix.** Another digit over a body that passes version 1's checksum is damage. A later version must checksum in another
way.

**Test.** The test of opening a directory in `internal/store/store_test.go`, seen to fail without the fix.

**Cost.** None.
