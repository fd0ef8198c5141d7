# Adding a NOT NULL ENUM column fills it with a value that is no member

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** Old rows had `''`, which is no member.

**Cause.** The engine's zero of an `ENUM` is number 0.

**Fix.** A rewrite and a merge fill it with the first member.

**Test.** `TestAnAlterKeepsWhatItDoesNotName` in `internal/sql/compat/altertable_test.go`, and `TestScripts` with
`internal/sql/server/testdata/mergedvalues.txt`. The test as a whole was seen to fail on the code of 9cc68fa.

**Cost.** None.
