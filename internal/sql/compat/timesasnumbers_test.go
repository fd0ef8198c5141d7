package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var timetable = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, clock TIME(2), at DATETIME(3), s VARCHAR(9), n BIGINT)",
	`INSERT INTO t VALUES (1, '00:10', '2024-12-31 23:59:57', '1.0', 0), (2, '23:59:59.5', '2024-12-31 23:59:59.7', '4x', 0),
		(3, '24:20', NULL, NULL, 0), (4, NULL, NULL, NULL, 0)`,
}

func TestFramesOfIntervals(t *testing.T) {
	var cases []compattest.Case
	for frame, want := range map[string]string{
		"clock RANGE INTERVAL 30 MINUTE PRECEDING":                     "1; 1; 2; 1",
		"clock DESC RANGE INTERVAL 30 MINUTE PRECEDING":                "1; 2; 1; 1",
		"clock RANGE BETWEEN CURRENT ROW AND INTERVAL 1 DAY FOLLOWING": "2; 2; 1; 1",
		"at RANGE INTERVAL 2.5 SECOND PRECEDING":                       "1; 1; 2; 2",
	} {
		cases = append(cases, afterWrites("SELECT COUNT(*) OVER (ORDER BY "+frame+") FROM t ORDER BY id", want))
	}
	compattest.Run(t, timetable, cases...)
}

func TestATimeIsRoundedBeforeItBecomesAnInteger(t *testing.T) {
	compattest.Run(t, timetable,
		afterWrites("SELECT n FROM t WHERE id = 2", "20250101000000", "UPDATE t SET n = at"),
		afterWrites("SELECT n FROM t WHERE id = 2", "240000", "UPDATE t SET n = clock"),
		afterWrites("SELECT CAST(clock AS SIGNED), clock | 0 FROM t WHERE id = 2", "240000,240000"))
}

func TestBitAggregatesReadValuesAsTheOperatorsDo(t *testing.T) {
	compattest.Run(t, timetable,
		afterWrites("SELECT BIT_OR(clock), BIT_AND(at), BIT_XOR(s) FROM t WHERE id = 1", "1000,20241231235957,1"),
		afterWrites("SELECT BIT_OR(id) FROM t GROUP BY n HAVING BIT_OR(id) = 7 ORDER BY BIT_XOR(id)", "7"))
}
