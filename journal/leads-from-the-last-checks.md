# Leads from the last checks

Independent, model-run checks between cb104de and a2eff72 recorded clients' requests under faults, each run once. None lost a confirmed
write or revived a branch. Their checker shares no code with the project's, and has not been shown to catch planted faults.

| Storm | Commit | Requests | Faults | Violations |
|---|---|--:|--:|---|
| General | cb104de | 29,545 | 107 | none |
| Disks and pruning | a2eff72 | 17,484 | 74 | 2: [an error's number](bugs/full-disk-gives-unknown-error.md) |
| Five voters, and links | a2eff72 | 26,551 | 98 | 1: [a voter's read](bugs/voter-with-majority-reads-behind.md) |
| Promotions and changes of voters | a2eff72 | 29,536 | 84 | none |
| An upgrade from 9cc68fa | cb104de | 6,446 | 8 | none |

These were seen or suspected, and have not been reproduced or mended.

- The first copy after a voter has emptied itself failed twice for want of room, and then passed. Its old files may still be open.
- `ROUND(?) + unsigned_column` with -4 gets error 1690, as in 9cc68fa. MySQL runs it.
- `JSON_OBJECT('v', AVG(q)) ... HAVING AVG(q) >= 0 ORDER BY AVG(q)` shows nine places, where MySQL and 9cc68fa show four.
  `SELECT AVG(q) INTO @w` keeps four, where MySQL keeps nine.
- `year_column IN (20, 99, '00')` differs from MySQL, as in 9cc68fa. Lists of rows that mix fractions, JSON and integers differed in about 100 of
  1,200; those that were read looked like MySQL's faults.
- A view that a dropped column has broken seems to vanish from `information_schema.views`.
- A join on `id + FLOOR(RAND() * n)`, and a scalar subquery with `RAND()`, are slower than in 9cc68fa.
- With five voters whose links form a star, big commits fail.
