SELECT name, hash FROM atlas.dolt_branches ORDER BY name
SELECT tag_name, tag_hash, message FROM atlas.dolt_tags ORDER BY tag_name
SELECT commit_hash, message FROM atlas.dolt_log LIMIT 4
SELECT COUNT(*) FROM atlas.dolt_log
SELECT id, tiny, small, medium, big, huge, flags + 0, price, ratio, weight, lit FROM atlas.kinds ORDER BY id
SELECT id, day, moment, stamp, span, vintage FROM atlas.kinds ORDER BY id
SELECT id, code, label, HEX(fixed), HEX(bytes), size, colours FROM atlas.kinds ORDER BY id
SELECT id, MD5(brief), MD5(story), MD5(saga), MD5(photo), MD5(film), HEX(direction) FROM atlas.kinds ORDER BY id
SELECT id, doc, doubled, halved FROM atlas.kinds ORDER BY id
SELECT id, ST_AsText(spot), ST_AsText(road), ST_AsText(park), ST_AsText(stops), ST_AsText(roads), ST_AsText(parks), ST_AsText(mixed), ST_SRID(shape), HEX(shape) FROM atlas.kinds ORDER BY id
SELECT id FROM atlas.kinds WHERE label = 'ZÜRICH'
SELECT COUNT(*), SUM(height), SUM(CRC32(name)) FROM atlas.places
SELECT COUNT(*), SUM(height), SUM(CRC32(name)) FROM `atlas/edit`.places
SELECT COUNT(*), SUM(height), SUM(CRC32(name)) FROM `atlas/again`.places
SELECT COUNT(*), SUM(height), SUM(CRC32(name)) FROM atlas.places AS OF 'v1'
SELECT COUNT(*), SUM(height), SUM(CRC32(name)) FROM atlas.places AS OF 'HEAD~6'
SELECT id, height FROM atlas.places WHERE name = 'place 77'
SELECT id FROM atlas.places WHERE zone = 3 AND height BETWEEN 100 AND 200 ORDER BY id
SELECT id FROM atlas.places WHERE note LIKE 'note 12%' ORDER BY id
SELECT id FROM atlas.places WHERE ST_Intersects(spot, ST_GeomFromText('POLYGON((2.5 2.5,5.5 2.5,5.5 4.5,2.5 4.5,2.5 2.5))')) ORDER BY id
SELECT * FROM atlas.peaks ORDER BY id
SELECT * FROM atlas.visits ORDER BY who
SELECT COUNT(*), SUM(LENGTH(filler)), SUM(CRC32(filler)) FROM `atlas/import`.tiles
SELECT * FROM ledger.tickets ORDER BY id
SELECT id, ST_AsText(spot), ST_X(spot) FROM atlas.parcels ORDER BY id
