# A seed fails once its path has about a million objects

- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the code. It was not seen on a real bucket.

**How it showed.** The request for a seed would exceed the node's limit of 64 MB.

**Cause.** It named every object under the path, and nothing is ever removed there.

**Fix.** Beyond 262,144 objects it names only the files of the last backup.

**Test.** `TestASeedNamesOnlyTheLastBackupsFilesAmongAMillionObjects`, in `internal/cli/bucket`.

**Cost.** At such a path an interrupted seed sends its new files again.
