# A primary dies when a limit on its data segment is set after its start

- **Grade:** 1
- **State:** fixed

**Found by** the scripts of two earlier bugs, at 790b9cba.

**How it showed.** The scripts `nested-views-overflow-stack` and `nested-subqueries-never-planned` cap a running primary by `RLIMIT_DATA`. It then died at its next small allocation.

**Cause.** A primary mapped up to 4 GiB of heap at its start, to ask for huge pages there. Untouched pages count against that limit.

**Fix.** Nothing is mapped ahead, and no huge pages are asked for. The code is in 790b9cba.

**Test.** The two scripts, unchanged. There is no Go test, since nothing is left to test.

**Cost.** See [the measurements](../pages-ahead-of-the-heap.md#removed).
