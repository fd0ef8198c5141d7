package enginetest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAJoinedWriteGoesToTheTableThatItNames(t *testing.T) {
	for statement, want := range map[string]string{
		"UPDATE t JOIN `atlas/p`.t o ON t.id = o.id SET t.a = o.a + 1":                "1,11;2,21",
		"UPDATE `atlas/p`.t o JOIN t ON t.id = o.id SET t.a = o.a + 1":                "1,11;2,21",
		"UPDATE t JOIN t AS OF 'p' o ON t.id = o.id SET t.a = o.a":                    "1,10;2,20",
		"UPDATE t JOIN (SELECT * FROM `atlas/p`.t) o ON t.id = o.id SET t.a = o.a":    "1,10;2,20",
		"UPDATE t JOIN other.t o ON t.id = o.id SET t.a = o.b":                        "1,7;2,2",
		"UPDATE t JOIN elsewhere ON t.id = elsewhere.id SET t.a = elsewhere.b":        "1,7;2,2",
		"UPDATE t AS u JOIN other.u o ON u.id = o.id SET u.a = 8":                     "1,8;2,2",
		"UPDATE t SET a = 5 WHERE id IN (SELECT id FROM `atlas/p`.t WHERE a = 20)":    "1,1;2,5",
		"UPDATE t SET a = 5 WHERE EXISTS (SELECT 1 FROM other.t o WHERE o.id = t.id)": "1,5;2,2",
		"DELETE t FROM `atlas/p`.t o JOIN t ON t.id = o.id WHERE o.a = 10":            "2,2",
		"DELETE t FROM t JOIN `atlas/p`.t o ON t.id = o.id WHERE o.a = 10":            "2,2",
		"DELETE t FROM (SELECT * FROM other.t) o JOIN t ON t.id = o.id":               "2,2",
		"DELETE u FROM other.u o JOIN t AS u ON u.id = o.id":                          "2,2",
		"DELETE FROM t WHERE id IN (SELECT id FROM `atlas/p`.t WHERE a = 20)":         "1,1",
		"UPDATE t JOIN `atlas/checked`.t o ON t.id = o.id SET t.a = 3":                "1,3;2,3",
		"UPDATE t AS mine JOIN `atlas/checked`.t o ON mine.id = o.id SET mine.a = 3":  "1,3;2,3",
	} {
		d := newAtlas(t)
		must(t, d, "CREATE TABLE t (id INT PRIMARY KEY, a INT)", "INSERT INTO t VALUES (1, 1), (2, 2)",
			"CALL dolt_branch('p')", "UPDATE `atlas/p`.t SET a = a * 10",
			"CALL dolt_checkout('-b', 'checked')", "ALTER TABLE t ADD CHECK (a < 3)", "CALL dolt_checkout('main')",
			"CREATE DATABASE other", "CREATE TABLE other.t (id INT PRIMARY KEY, b INT)",
			"INSERT INTO other.t VALUES (1, 7)",
			"CREATE TABLE other.u (id INT PRIMARY KEY, a INT)", "INSERT INTO other.u VALUES (1, 9)",
			"CREATE VIEW elsewhere AS SELECT * FROM other.t")
		if _, err := d.ask(statement); err != nil {
			assert.ErrorContains(t, err, want, statement)
		} else {
			assert.Equal(t, want, strings.Join(answer(d, "SELECT * FROM t", true), ";"), statement)
		}
		others := "SELECT * FROM `atlas/p`.t UNION ALL SELECT * FROM other.t UNION ALL SELECT * FROM other.u"
		assert.Equal(t, []string{"1,10", "2,20", "1,7", "1,9"}, answer(d, others, true), statement)
	}
}
