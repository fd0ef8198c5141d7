# LOAD DATA cut a last byte 13 off a line's last value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** One `BINARY(16)` id in 256 was stored with 0x00 for its last byte. Under `LINES TERMINATED BY
'\r\n'`, a bare LF in a value ended the row.

**Cause.** LF and CRLF stood for each other, line by line, whatever the statement said.

**Fix.** The statement's terminator is obeyed. The other stands in only in a file of text, while no line has ended as
stated, with a look ahead of 64 KiB; or after a closing quote, where it cannot be data. A file of text in which every
value so far ends in CR cannot be told from one with CRLF.

**Test.** `TestLoadDataKeepsTheBytesOfValues` in `internal/sql/server`, partly seeded.

**Cost.** A file that mixes both endings keeps the CRs [after a text](mixed-line-ends-fail-load.md), as in MySQL.
