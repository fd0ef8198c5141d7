-- Dolt 2.3.0 made the store in starred/ from these statements, with `dolt push`.
CREATE TABLE roads (id INT PRIMARY KEY, class INT);
CREATE TABLE signs (sign INT PRIMARY KEY, kind INT, class INT);
INSERT INTO roads VALUES (1, 7);
INSERT INTO signs VALUES (2, 3, 7);
CREATE VIEW whole AS SELECT * FROM signs s JOIN roads r USING (class);
CREATE VIEW own AS SELECT r.*, s.sign, s.kind FROM signs s JOIN roads r USING (class);
CREATE VIEW first_table AS SELECT s.* FROM signs s JOIN roads r USING (class);
CALL dolt_commit('-Am', 'views');
