package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestATextMatchesAMemberOnlyByItsName(t *testing.T) {
	const ids = "SELECT COALESCE(GROUP_CONCAT(id ORDER BY id), 'none') FROM roads"
	where := func(condition, want string) compattest.Case {
		return compattest.Case{Query: ids + " WHERE " + condition, Want: want}
	}
	for _, keys := range []string{
		"PRIMARY KEY (id)", "PRIMARY KEY (lanes), KEY (bands)", "PRIMARY KEY (id), UNIQUE (lanes, id), KEY (kind)",
	} {
		compattest.Run(t, []string{
			"CREATE TABLE roads (id INT, lanes ENUM('2', '4', '6'), bands SET('4', '8'), " +
				"kind ENUM('Lane', 'Way') COLLATE utf8mb4_0900_ai_ci, " + keys + ")",
			"INSERT INTO roads VALUES (1, '2', '4', 'Lane'), (2, '4', '8', 'Way'), (3, '6', '4,8', NULL)",
		},
			where("lanes = '3'", "none"), where("'1' = lanes", "none"), where("lanes <=> '3'", "none"),
			where("lanes <> '1'", "1,2,3"), where("lanes = '2'", "1"), where("lanes = 2", "2"),
			where("lanes IN ('1', '4')", "2"), where("lanes NOT IN ('1', '4')", "1,3"),
			where("lanes NOT IN ('1', NULL)", "none"), where("'1' IN (lanes, kind)", "none"),
			where("(lanes, id) IN (('1', 1), ('4', 2))", "2"), where("(lanes, id) = ('1', 1)", "none"),
			where("lanes BETWEEN '3' AND '3'", "none"), where("CASE lanes WHEN '1' THEN 1 END", "none"),
			where("NULLIF(lanes, '1') IS NULL", "none"), where("lanes = CONCAT('', 3)", "none"),
			where("lanes = (SELECT '3')", "none"), where("lanes IN (SELECT '3')", "none"),
			where("bands = '1'", "none"), where("bands = '8,4'", "none"), where("bands = '4,8'", "3"),
			where("kind = '1'", "none"), where("kind = 'way'", "2"), where("kind IN ('1', 'WAY')", "2"),
			compattest.Case{Query: "SELECT id FROM roads WHERE lanes = '3' UNION ALL SELECT 0", Want: "0"},
			afterWrites(ids, "1,2,3", "DELETE FROM roads WHERE lanes IN ('1', '3')"),
			afterWrites(ids, "1,2,3", "DELETE FROM roads WHERE lanes = '1'"),
			afterWrites(ids, "1,2,3", "UPDATE roads SET id = 9 WHERE lanes = '1'"),
			afterWrites(ids, "1,2,3", "INSERT INTO roads (id, lanes) VALUES (1, '2') "+
				"ON DUPLICATE KEY UPDATE id = IF(lanes = '1', 9, id)"),
			afterWrites("SELECT SUM(single) FROM roads", "0", "ALTER TABLE roads ADD single INT AS (lanes = '1') STORED"),
			afterWrites(ids, "1,2,3", "ALTER TABLE roads ADD CHECK (lanes <> '1')"),
		)
	}
}
