# A file that mixes LF and CRLF is refused, where the CR cannot be data

- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the fixes that followed 49fb151c. No release had it.

**How it showed.** After one line that ended in LF, a later `\N`, an empty field or a blank line before CRLF failed the load.

**Cause.** [The fix for values that end in a CR](load-cuts-last-byte-13.md) took every such CR for data.

**Fix.** CRLF always ends a line whose last field is a number, a date, a document or a member. After a text the CR stays, as in MySQL: an
export of texts that end in a CR is the very same file.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`.

**Cost.** None.
