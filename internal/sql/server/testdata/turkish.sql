-- Dolt 2.3.0 made the store in turkish/ from these statements, with `dolt push`.
CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), n INT) COLLATE utf8mb4_turkish_ci;
CREATE UNIQUE INDEX small ON t ((LOWER(name)));
INSERT INTO t VALUES (1, 'IRMAK', 0);
CALL dolt_commit('-Am', 'an index on a formula');
