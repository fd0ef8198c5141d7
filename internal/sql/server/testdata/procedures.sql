-- Dolt 2.3.0 made the store in procedures/ from these statements, with `dolt push`.
CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), day DATE, price DECIMAL(8, 2));
INSERT INTO t VALUES (1, 'a', '2020-01-02', 0.10), (2, 'b', '2020-02-03', 0.20), (3, NULL, '2020-03-04', 5);
DELIMITER //
CREATE PROCEDURE initial() BEGIN
  DECLARE a INT;
  DECLARE b VARCHAR(9) DEFAULT NULL;
  DECLARE c, d VARCHAR(9) DEFAULT CONCAT('a', 'b');
  DECLARE e INT DEFAULT (SELECT MAX(id) FROM t);
  DECLARE f BOOL DEFAULT TRUE;
  BEGIN DECLARE e INT DEFAULT -1; SET a = e; END;
  SELECT a, b, c, d, e, f;
END //
CREATE PROCEDURE unset() BEGIN DECLARE a INT; DECLARE b TEXT; SELECT a, b; END //
CREATE PROCEDURE numbers() BEGIN
  DECLARE half, total, spelt INT;
  DECLARE money, whole DECIMAL(8, 2);
  DECLARE tenths DECIMAL(8, 2) DEFAULT 0.1;
  DECLARE real_ DOUBLE;
  DECLARE word VARCHAR(9);
  DECLARE big BIGINT UNSIGNED DEFAULT 18446744073709551615;
  SET half = 7 / 2; SET spelt = '12'; SET money = 1.239; SET whole = 5; SET real_ = 5; SET word = 5;
  SET tenths = tenths + 0.2;
  SELECT SUM(id) INTO total FROM t;
  SELECT half, total, spelt, money, whole, tenths = 0.3, real_ / 2, word, big;
END //
CREATE PROCEDURE others(since DATE) BEGIN
  DECLARE moment DATETIME(3) DEFAULT '2020-01-02 03:04:05.678';
  DECLARE clock TIME DEFAULT '10:20:30';
  DECLARE doc JSON DEFAULT JSON_OBJECT('k', 1);
  DECLARE size ENUM('s', 'm') DEFAULT 'm';
  DECLARE bytes VARBINARY(4) DEFAULT X'00FF';
  DECLARE soonest DATE;
  SELECT MIN(day) INTO soonest FROM t WHERE day > since;
  SELECT CONCAT(since), soonest, soonest + INTERVAL 1 DAY, moment, clock, JSON_EXTRACT(doc, '$.k'), size, HEX(bytes);
END //
CREATE PROCEDURE overflows() BEGIN DECLARE small TINYINT; SET small = 300; END //
CREATE PROCEDURE everywhere(low INT, n INT)
  SELECT a.id, CASE WHEN a.id = low THEN -low ELSE n END FROM t a JOIN t b ON b.id = low
  WHERE a.id BETWEEN low AND 9 GROUP BY a.id HAVING COUNT(*) < n ORDER BY low, a.id DESC LIMIT n //
CREATE PROCEDURE qualified(id INT) SELECT t.id, id FROM t WHERE t.id = id + 1 //
CREATE PROCEDURE outputs(INOUT a DECIMAL(5, 1), OUT b DATE, OUT c INT) BEGIN
  SET a = a * 1.25;
  SELECT day, name INTO b, @name FROM t WHERE id = 1;
END //
CREATE PROCEDURE walks() BEGIN
  DECLARE done BOOL DEFAULT FALSE;
  DECLARE word VARCHAR(9);
  DECLARE words TEXT DEFAULT '';
  DECLARE ids CURSOR FOR SELECT id FROM t ORDER BY id;
  DECLARE CONTINUE HANDLER FOR NOT FOUND BEGIN SET done = TRUE; SET words = CONCAT(words, '.'); END;
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET words = 'failed';
  OPEN ids;
  WHILE NOT done DO
    FETCH ids INTO word;
    IF NOT done THEN SET words = CONCAT(words, word); END IF;
  END WHILE;
  CLOSE ids;
  SELECT words;
END //
CREATE PROCEDURE handles() BEGIN
  DECLARE steps TEXT DEFAULT '';
  DECLARE x INT;
  DECLARE own CONDITION FOR SQLSTATE '02001';
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET steps = CONCAT(steps, 'failed ');
  DECLARE CONTINUE HANDLER FOR NOT FOUND SET steps = CONCAT(steps, 'none ');
  SELECT id INTO x FROM t;
  SIGNAL own;
  SIGNAL SQLSTATE '01000';
  BEGIN
    DECLARE EXIT HANDLER FOR SQLEXCEPTION SET steps = CONCAT(steps, 'exit ');
    SELECT id INTO x FROM t WHERE id = 9;
    WHILE TRUE DO SIGNAL SQLSTATE '45000'; END WHILE;
    SET steps = 'not left';
  END;
  BEGIN
    DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SIGNAL SQLSTATE '45002';
    SIGNAL SQLSTATE '45000';
  END;
  SELECT CONCAT(steps, 'end');
END //
CREATE PROCEDURE signals() BEGIN
  DECLARE EXIT HANDLER FOR SQLEXCEPTION RESIGNAL SET MYSQL_ERRNO = 5000;
  SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'again';
END //
CREATE PROCEDURE flows(n INT) BEGIN
  DECLARE i, s INT DEFAULT 0;
  r: REPEAT
    SET i = i + 1;
    CASE i % 3 WHEN 0 THEN ITERATE r; WHEN 1 THEN SET s = s + 1; ELSE SET s = s + 10; END CASE;
  UNTIL i >= n END REPEAT r;
  b: BEGIN IF 256 THEN LEAVE b; END IF; SET s = 0; END b;
  IF 0.4 THEN SET s = s + 100; END IF;
  CASE WHEN n < 9 THEN SELECT i, s UNION SELECT s, i; END CASE;
END //
CREATE PROCEDURE at_home() BEGIN
  DECLARE n INT DEFAULT (SELECT COUNT(*) FROM atlas.t);
  SELECT n, MAX(atlas.t.id) FROM atlas.t;
END //
CREATE PROCEDURE floats() BEGIN
  DECLARE total, small FLOAT DEFAULT 0;
  SET total = total + 500000.25; SET total = total + 1; SET small = 1.1;
  SELECT total + 0, small, small = CAST(1.1 AS FLOAT), small = 1.1;
END //
CREATE PROCEDURE neighbours(n INT) BEGIN
  SELECT LAG(id, n) OVER (ORDER BY id), LEAD(id, n, n) OVER (ORDER BY id), NTILE(n) OVER (ORDER BY id) FROM t ORDER BY id;
END //
CREATE PROCEDURE page(size INT, skipped INT) BEGIN SELECT id FROM t ORDER BY id LIMIT size OFFSET skipped; END //
CREATE PROCEDURE clock() BEGIN
  DECLARE start_, between_ DATETIME(6) DEFAULT NOW(6);
  DECLARE slept INT;
  SELECT SLEEP(0.001) INTO slept;
  SET between_ = SYSDATE(6);
  SELECT NOW(6) > start_, NOW(6) >= between_, NOW(6) = (SELECT NOW(6));
END //
CREATE PROCEDURE several() BEGIN
  DECLARE a, b, c TINYINT;
  SET a = 1, @seen = a, b = a + 1;
  IF b = 2 THEN SET a = a + b, b = a; END IF;
  BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET a = a + 10, b = b + 10; SET c = 300, c = 7; END;
  SELECT a, b, c, @seen;
END //
CREATE PROCEDURE members() BEGIN
  DECLARE size ENUM('s', 'm') DEFAULT 'm';
  DECLARE tags SET('b', 'c', 'a') DEFAULT 'a,b';
  DECLARE bits BIT(8) DEFAULT 65;
  DECLARE place INT DEFAULT size;
  SELECT size, size + 0, size = 2, place, tags + 0, FIND_IN_SET('a', tags), bits, bits + 0,
    SUM(CONCAT(id) = size), SUM(CONCAT(id) IN (size, tags)), SUM(id = size), COUNT(NULLIF(CONCAT(id), size)) FROM t;
END //
CREATE PROCEDURE member_out(OUT size ENUM('s', 'm'), OUT bits BIT(8)) BEGIN SET size = 2; SET bits = 65; END //
CREATE PROCEDURE collated(word VARCHAR(9)) BEGIN
  DECLARE loose VARCHAR(9) CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci DEFAULT word;
  SELECT loose = 'a', word = 'a', (SELECT COUNT(*) FROM t WHERE name = word);
END //
CREATE PROCEDURE counts() BEGIN
  DECLARE x, found, changed INT;
  SELECT SQL_CALC_FOUND_ROWS id FROM t LIMIT 1;
  IF EXISTS (SELECT 1 FROM t WHERE id = 1) THEN SET @x = 1; END IF;
  SET found = FOUND_ROWS();
  SELECT id INTO x FROM t WHERE id = 9;
  SET changed = ROW_COUNT();
  SELECT SQL_CALC_FOUND_ROWS found, changed, x FROM t WHERE id > 1 LIMIT 1;
END //
CREATE PROCEDURE hides(n INT) BEGIN
  BEGIN DECLARE total INT DEFAULT 0; END;
  SELECT id AS n, SUM(id) AS total FROM t GROUP BY id HAVING n = 1 AND total > 1 ORDER BY id;
END //
CREATE PROCEDURE fails() BEGIN
  DECLARE steps TEXT DEFAULT '';
  DECLARE kept, lost, first_ TINYINT DEFAULT 5;
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET steps = CONCAT(steps, '.');
  SET kept = (SELECT id FROM missing);
  SET lost = 300;
  SELECT id INTO first_ FROM t ORDER BY id;
  BEGIN
    DECLARE a, b TINYINT DEFAULT 300;
    DECLARE c, d CHAR(36) DEFAULT UUID();
    SELECT steps, kept, lost, first_, a, b, c = d;
  END;
END //
CREATE PROCEDURE fails_early() BEGIN
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @handled = 1;
  BEGIN DECLARE a TINYINT DEFAULT 300; DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @handled = 2; END;
END //
CREATE PROCEDURE bounded(amount DECIMAL(5, 2) UNSIGNED) BEGIN
  DECLARE rate DOUBLE(6, 2) DEFAULT 1.23456;
  DECLARE price, unset FLOAT(6, 2);
  SET price = 19.99;
  SELECT rate, price = 19.99, price = CAST(19.99 AS FLOAT), rate / 30000000 > 0, unset, amount;
END //
CREATE PROCEDURE exactly(word VARCHAR(9)) BEGIN
  DECLARE exact VARCHAR(9) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin DEFAULT word;
  SELECT COUNT(*) FROM t WHERE name = exact;
END //
CREATE PROCEDURE earlier(revision VARCHAR(9)) SELECT COUNT(*), revision = 'MAIN' COLLATE utf8mb4_0900_ai_ci FROM t AS OF revision //
CREATE PROCEDURE loosely() BEGIN
  DECLARE revision VARCHAR(9) CHARACTER SET utf8mb4 COLLATE utf8mb4_bin DEFAULT 'main';
  DECLARE n INT DEFAULT (SELECT COUNT(*) FROM t AS OF revision);
  SELECT n, 'MAIN' COLLATE utf8mb4_0900_ai_ci = revision;
END //
CREATE PROCEDURE twice(INOUT n INT) BEGIN SET n = 2 * n; SELECT 'done'; END //
DELIMITER ;
CALL dolt_commit('-Am', 'procedures');
