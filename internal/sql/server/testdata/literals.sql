-- Dolt v2.3.0 ran this, and pushed main to the directory literals.
CREATE TABLE e (id INT PRIMARY KEY, n VARCHAR(20), d DATE);
CREATE TABLE log (id INT PRIMARY KEY);
INSERT INTO e VALUES (1, 'a_b', '2024-01-01'), (2, 'b', '2019-01-01');
CREATE VIEW underscored AS SELECT id FROM e WHERE n LIKE 'a\_%';
CREATE VIEW recent AS SELECT id FROM e WHERE d > DATE '2020-01-01';
CREATE TRIGGER dated BEFORE INSERT ON log FOR EACH ROW SET NEW.id = YEAR(DATE '2020-01-01');
CREATE PROCEDURE since() SELECT id FROM e WHERE d > DATE '2020-01-01';
CALL dolt_commit('-Am', 'definitions');
