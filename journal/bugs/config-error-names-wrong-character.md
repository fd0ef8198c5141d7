# A no-break space in a setting is reported as U+00C2

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of db34dfc as an operator would use it.

**How it showed.** The error named `Â`, which was not in the file.

**Cause.** The TOML library prints the first byte of the character as if it were a character.

**Fix.** The message gets the whole character at the reported place, with its name in Unicode.

**Test.** Three rows of `TestABadFileNamesItselfTheKeyAndTheFix` in `internal/node/config`.

**Cost.** None.
