# A merge is quadratic in the number of columns

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** A merge of 600,000 cells across `ADD COLUMN` took 1.4 s of CPU with 300 columns, and 13.0 s with 3,000.

**Cause.** Each cell searched the other layout's columns for its tag.

**Fix.** A layout keeps its positions in the order of their tags. The same merges take 0.3 and 0.6 s, in one run each.

**Test.** `BenchmarkAMergeOfAWideTable`.

**Cost.** Four bytes for each column of a layout.
