# A layer's id as its primary key

GDAL creates `OGR_FID INT UNIQUE NOT NULL AUTO_INCREMENT`, and finds its id again by the `PRI` in `DESCRIBE`. The table was
stored without a key, so an edit showed as a removed and an added row, and blame was refused. An independent, model-run
test found that adding the key later strands the open branches.

MySQL 9.6 describes that column as `PRI`, but shows a `UNIQUE KEY` in `SHOW CREATE TABLE`, and takes a later
`ADD PRIMARY KEY`. In Dolt's format a key cannot be hidden so.

| Option | Verdict |
|---|---|
| A first column that is a signed integer and `NOT NULL UNIQUE`, as [in 81774e5b](../81774e5b/layer-ids.md) | A plain `code INT NOT NULL UNIQUE` made a later `ADD PRIMARY KEY` fail, which migrations do |
| Any unique `AUTO_INCREMENT` column | A dump of an older layer would come back as another table, which no open branch can merge with |
| **A column that itself says `NOT NULL UNIQUE AUTO_INCREMENT` in `CREATE TABLE`** | A dump lists its keys after the columns, and comes back unchanged |

The parser spells `SERIAL` out before the correction sees it, so every `BIGINT UNSIGNED` is passed over. The price is that
`ADD PRIMARY KEY` and `DROP INDEX` of the id fail on such a table. Stored tables do not change.
