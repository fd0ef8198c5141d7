# `JSON_TYPE` of a stored date or decimal differs from MySQL's

- **Root:** 6
- **Grade:** 2
- **State:** a documented difference

**Found by** go-mysql-server's own suite, before 9cc68fa.

**How it showed.** Store `JSON_OBJECT('day', d, 'price', 2.5)`. Their types are then `STRING` and `DOUBLE`, where MySQL
has `DATE` and `DECIMAL`.

**Cause.** A document is stored as its text, which is Dolt's format.

**Fix.** None is possible in Dolt's format. `JSON_OBJECT('day', DATE '2024-03-01')` and `'{"day": "2024-03-01"}'` are stored
as the same text, and MySQL gives them different types, so no reader can be right for both. A mark in the text would be
part of the document for Dolt, and a mark beside it would not survive a clone or an edit there. To refuse the write would
refuse every `JSON_OBJECT` of a date or a price. To refuse `JSON_TYPE` of whatever looks like a date or a fraction would
refuse the documents that were sent as text, for which the answer is right.

A mark that is no part of the document was looked at too: another spelling of the same value, such as `25e-1` for a decimal, or a date whose
first digit is escaped. Dolt 2.3.0 was given both spellings, and wrote one table, with one hash. So the mark would be lost at Dolt's first
rewrite of the document, and until then equal rows would have different trees here and there, which a diff or a merge takes for a change.

Where the lost type would decide a comparison, that is [refused](json-date-compares-backwards.md).

**Test.** `TestAStoredDocumentHasTheTypesOfItsText` in `internal/sql/compat/rarevalues_test.go`.

**Verdict.** No value is lost, and Dolt answers alike, so the manual states it as a difference.
