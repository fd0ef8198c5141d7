package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestConstantsInGroupedQueries(t *testing.T) {
	setup := []string{"CREATE TABLE t (id INT PRIMARY KEY, k INT, d DATE)", "INSERT INTO t VALUES (1, 7, '2001-01-01')"}
	compattest.Corrects(t, setup, []compattest.Case{
		{
			Query: "SELECT k, MAX(d) < CURDATE(), IFNULL(JSON_ARRAYAGG(id), JSON_ARRAY()) FROM t GROUP BY k",
			Want:  "7,1,[1]",
		},
		{Query: "SELECT k, @unset, @@autocommit, DATABASE() FROM t GROUP BY k ORDER BY RAND()", Want: "7,NULL,1,db"},
		{Query: "SELECT d < NOW(), COUNT(*) FROM t GROUP BY d < NOW()", Want: "1,1"},
		{Query: "SELECT d < NOW() FROM t GROUP BY k", Want: "error: 1055"},
		{Query: "SELECT SUM(id), RANK() OVER () FROM t", Want: "error: derived table", Refused: true},
		{
			Query: "SELECT RANK() OVER (ORDER BY COUNT(*)) FROM t GROUP BY k", Want: "error: derived table",
			Refused: true,
		},
		{Query: "SELECT RANK() OVER (ORDER BY n) FROM (SELECT COUNT(*) n FROM t GROUP BY k) g", Want: "1"},
	}...)
}
