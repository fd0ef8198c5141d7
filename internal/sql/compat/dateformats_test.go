package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestDatesAreScannedAndFormatted(t *testing.T) {
	compattest.Corrects(t, []string{"SET sql_mode = 'TRADITIONAL'"}, []compattest.Case{
		{Query: "SELECT STR_TO_DATE('2025-06-02 04:30 PM', '%Y-%m-%d %h:%i %p')", Want: "2025-06-02 16:30:00"},
		{
			Query: "SELECT STR_TO_DATE(?, '%e %M %y %r')",
			Args:  []any{"2 june 25 12:05:00 am"},
			Want:  "2025-06-02 00:05:00",
		},
		{Query: "SELECT STR_TO_DATE(?, ?) = '2025-06-02'", Args: []any{"2025 153", "%Y %j"}, Want: "1"},
		{
			Query: "SELECT STR_TO_DATE('31/06/2025', '%d/%m/%Y'), STR_TO_DATE('29.2.2023', '%d.%c.%Y')",
			Want:  "NULL,NULL",
		},
		{Query: "SELECT STR_TO_DATE('02.06.2025', GET_FORMAT(DATE, 'EUR'))", Want: "2025-06-02"},
		{
			Query: "SELECT DATE_FORMAT('0987-01-01', '%Y %D %x-%v'), TIME_FORMAT('-100:01:02', '%H %h')",
			Want:  "0987 1st 0987-01,-100 04",
		},
	}...)
}
