-- Dolt 2.3.0 wrote the directory "store" from this file:
--   dolt init && dolt sql < store.sql && dolt remote add out file://$PWD/../store && dolt push --all out && dolt push out v1
CREATE TABLE places (
  id BIGINT AUTO_INCREMENT PRIMARY KEY,
  name VARCHAR(60) COLLATE utf8mb4_0900_ai_ci NOT NULL DEFAULT 'unnamed' COMMENT 'as on the map',
  height DECIMAL(8, 2),
  twice BIGINT AS (id * 2) VIRTUAL,
  seen TIMESTAMP DEFAULT '2020-01-01' ON UPDATE CURRENT_TIMESTAMP,
  spot POINT NOT NULL SRID 0,
  UNIQUE KEY by_name (name),
  SPATIAL KEY by_spot (spot),
  CONSTRAINT above_sea CHECK (height >= 0)
) COMMENT 'named points';
CREATE TABLE notes (
  id INT PRIMARY KEY,
  place BIGINT,
  body LONGTEXT,
  facts JSON,
  KEY by_body (body(8)),
  CONSTRAINT note_place FOREIGN KEY (place) REFERENCES places (id) ON DELETE CASCADE
);
CREATE TABLE visits (place INT, day DATE);
CREATE TABLE titles (id INT PRIMARY KEY, title VARCHAR(40), FULLTEXT KEY by_words (title));
CREATE TABLE numbers (n INT PRIMARY KEY);

INSERT INTO numbers WITH RECURSIVE d (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM d WHERE n < 49)
  SELECT 50 * a.n + b.n + 1 FROM d a, d b;
INSERT INTO places (id, name, height, spot) SELECT n, CONCAT('place ', n), n / 4, POINT(n, n) FROM numbers WHERE n <= 300;
-- Over 1,000 chunks, so that the push compresses with a dictionary.
INSERT INTO notes SELECT n, 1, CONCAT(n, REPEAT('x', 2500)), NULL FROM numbers WHERE n <= 1000;
INSERT INTO notes VALUES
  (2001, 2, REPEAT('y', 4000), NULL), (2002, 2, REPEAT('y', 4001), NULL), (2003, 2, REPEAT('y', 800000), NULL),
  (2004, 2, REPEAT('y', 900001), NULL), (2005, 2, 'short', (SELECT JSON_ARRAYAGG(n) FROM numbers));
INSERT INTO visits VALUES (1, '2020-01-01'), (1, '2020-01-01'), (2, NULL);
INSERT INTO titles VALUES (1, 'a walk by the river');
CALL dolt_commit('-Am', 'Load the places');
CALL dolt_tag('v1', '-m', 'First edition');

CALL dolt_checkout('-b', 'survey');
DELETE FROM numbers WHERE n BETWEEN 700 AND 900;
CALL dolt_commit('-am', 'Drop some numbers', '--author', 'Surveyor <surveyor@example.com>');
CALL dolt_checkout('main');
INSERT INTO numbers VALUES (5000);
CALL dolt_commit('-am', 'Add a number');
CALL dolt_merge('survey');
