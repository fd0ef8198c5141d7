-- Dolt 2.3.0 made the store in loops/ from these statements, with `dolt push`.
DELIMITER //
CREATE PROCEDURE iterates() BEGIN SET @began = GET_LOCK('iterates', 0); l: LOOP ITERATE l; END LOOP; END //
CREATE PROCEDURE idles() BEGIN SET @began = GET_LOCK('idles', 0); LOOP BEGIN END; END LOOP; END //
CREATE PROCEDURE adds_odd() BEGIN
  DECLARE i, odd INT DEFAULT 0;
  l: LOOP
    SET i = i + 1;
    IF i > 9 THEN LEAVE l; ELSEIF i % 2 = 0 THEN ITERATE l; END IF;
    BEGIN SET odd = odd + i; END;
  END LOOP;
  SELECT odd;
END //
DELIMITER ;
CALL dolt_commit('-Am', 'loops');
