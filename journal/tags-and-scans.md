# Tags and scans, from the stored bytes

## The problem

Reads by key cost less than a PostGIS standby's, but a map also asks for tags. One tag by key cost 7.7 times as much, a count by tag
27 times, a row with a comment 5.3, a `SUM` 4 and the top ten 8. Profiles gave four causes:

- For each row, `->>` made a map of the whole document, and read its path again with a regular expression.
- A sort computed both keys at each comparison.
- A scan made the engine's values of every row, although a total or a top ten shows few.
- A comment, an arrow or 2,048 bytes of text took a statement off [the direct path](direct-lookups.md).

## What was built

| Question | Chosen | Not built |
|---|---|---|
| How to find a tag | Walk the stored text (`jsondoc.Path.Part`). A document that is searched over 32 times is parsed, or a join over a long array would be quadratic | A binary format, which Dolt could not read |
| Equal keys | The last wins, as in the parser. A search of eight bytes at a time tells that none follows | Stopping at the first, which other writers' documents could make wrong |
| Where long scans run | In the engine, which counts memory, sheds load, notices a lost client and has several cores. The table takes the rows that it can (`pushdown.Shortcut`), and gives the others as usual | Lifting the direct path's limit, as a prototype did |
| A document outside its row, or texts that differ in trailing spaces | The test says "not known", and the engine's own condition decides. So no test reads a chunk, or needs the connection's collation | A second copy of the rules of collations |
| The top ten | The sort tells the table its last kept keys, and the table drops later rows by their fields | A heap in the table, which would have to undo rows that it tests twice |
| Long lists | All lengths from two on share a shape, and a list is sorted once | A shape for each length, which would flush the cache of shapes |
| Plans of prepared statements | Only the direct path keeps them, by shape and by the schemas' addresses | Keeping the engine's. It binds values before it plans, and types, collations, ranges and [the choice of index](searches-by-place.md) depend on them |

Computing each key once made two corrections needless: those of `ORDER BY RAND()` and of `LIMIT 1`. Their tests stay.

## Figures

A replica's CPU for a query, on one core, with a million rows and 400 branches, and keys by Zipf's law. The systems took turns, and every answer was
checked. A figure is the median of three turns. **The machine had a load of 30 to 150 on its 32 cores, so figures are two or more times a quiet one's, and ratios differ by up to twice
between runs.** "Before" is a5042820. Ratios in bold came after three small savings in scans: pieces of 512 entries, no copies of a row, and one pass over a short text.

| Job | What it gains by | Before | After | PostGIS | After / PostGIS, in each run | Target |
|---|---|--:|--:|--:|--:|--:|
| One tag by key, prepared, µs | the direct path | 484 | 43 | 57 | 0.83, **0.42, 0.75** | 0.8 |
| A row with a comment, prepared, µs | the scanner alone | 361 | 41 | 64 | 0.83, **0.47, 0.63** | 0.8 |
| 500 keys, as text, ms | lists alone | 7.9 | 4.7 | 8.2 | **0.58** | |
| A count by `LIKE` on a tag, ms | the walk alone | over 5,000 | 3,489 | 575 | **6.1** | |
| A count by tag, ms | the walk, the test and totals | 9,368 in the first run | 431 | 529 | 0.65, 1.00, **0.83, 0.81** | 0.5, missed |
| `SUM`, ms | totals alone | 278 | 77 | 106 | 1.16, **0.67, 0.72** | 1 |
| The top ten by an expression, ms | keys once, alone | over 5,000 | 1,577 | 270 | **5.8** | |
| The nearest ten, ms | keys once, alone | 4.5 | 3.2 | 0.40 | 8.1 | |
| The top ten, ms | keys once, and the cutoff | 1,746 | 71 | 176 | 0.66, **0.44, 0.41** | 1 |
| A window of 1,000 where a tag keeps 100, ms | the direct path | 42 | 12.4 | 2.3 | 3.1, 3.6, **3.7, 5.5** | |

The times are those of each job's last run. A count by tag misses its target: about half of it is the walk and its test, and the rest is
loading leaves, checking rows and finding fields, each through a call or two for each row. A loop over a whole leaf was not tried.

## Wrong guesses, and what is left

- `bytes.Contains` was to tell quickly that a key is absent. It took 170 to 200 ns for 95 bytes. The search by words was no clear gain over it in one
  noisy run each (110 to 190 ns), where parsing took 5,600 to 15,000.
- A short `IN` reaches the table as a hashed list, so at first it was not pushed down. No answer showed that, but a count of allocations did.
- Of a window with a tag, 62% goes to finding the rows that the filter then drops. Only an index with boxes and rows would spare that.
- A sum of `DOUBLE` depends on the order of its terms, so it goes the usual way. So do sums of `DECIMAL`, `GROUP BY`, and `LIKE` or `<` on a tag.

## Tests

`TestStoredBytesAnswerAsValuesDo` holds the direct path, the table's shortcuts and the plain engine equal, on branches and within transactions, and
MySQL 9.6 gave the same rows. `FuzzWalkingFindsWhatParsingDoes` compares the walk with the parser, and `TestTagsAreFoundInDocumentsThatDoltWrote` has Dolt's chunked documents.
