package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAColumnIsComputedFromOneRow(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (id INT PRIMARY KEY)"}, []compattest.Case{
		{Query: "CREATE TABLE u (id INT, v INT AS (SUM(id)))", Want: "error: 1111"},
		{Query: "ALTER TABLE t ADD v INT AS (1 + MAX(id))", Want: "error: 1111"},
		{Query: "ALTER TABLE t ADD v TEXT AS (GROUP_CONCAT(id))", Want: "error: 1111"},
		{Query: "ALTER TABLE t ADD v INT AS (ROW_NUMBER() OVER ()) STORED", Want: "error"},
		{Query: "ALTER TABLE t ADD v INT DEFAULT (COUNT(*))", Want: "error"},
	}...)
}
