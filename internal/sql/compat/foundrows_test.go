package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestFoundRowsAreThoseOfTheLastQuery(t *testing.T) {
	const found, page = "SELECT FOUND_ROWS()", "SELECT SQL_CALC_FOUND_ROWS id FROM t ORDER BY s LIMIT "
	cases := []compattest.Case{afterWrites(found, "4", page+"0"), afterWrites(found, "4", page+"1, 0")}
	for _, between := range []string{"COMMIT", "BEGIN", "SET @a = 1", "INSERT INTO t (id) VALUES (9)", "DELETE FROM t WHERE id = 1"} {
		cases = append(cases, afterWrites(found, "4", page+"2", between))
	}
	compattest.Run(t, timetable, cases...)
}
