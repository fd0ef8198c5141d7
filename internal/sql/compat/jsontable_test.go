package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestJSONTable(t *testing.T) {
	rows := func(document, path, columns, want string) compattest.Case {
		query := "SELECT * FROM JSON_TABLE('" + document + "', '" + path + "' COLUMNS (" + columns + ")) j"
		return compattest.Case{Query: query, Want: want}
	}
	compattest.Corrects(t, nil,
		rows(`[18446744073709551615, 2]`, "$", "j JSON PATH '$'", "[18446744073709551615, 2]"),
		rows(`[{"a": "1"}, {}, {"a": true}]`, "$[*]",
			"j JSON PATH '$.a', s CHAR(4) PATH '$.a', e INT EXISTS PATH '$.a'",
			`"1",1,1; NULL,NULL,0; true,true,1`),
		rows(`[[1], [], [300], [[1]], [1.5]]`, "$[*]",
			"n TINYINT PATH '$[0]' DEFAULT '7' ON EMPTY DEFAULT '9' ON ERROR",
			"1; 7; 9; 9; 2"),
		rows(`["2024-04-31", "0001-01-01"]`, "$[*]", "d DATE PATH '$'", "NULL; 0001-01-01"),
		rows(`[{"b": [1, 2], "c": [5]}, {"b": []}, {"c": [6]}]`, "$[*]", "n FOR ORDINALITY, "+
			"NESTED PATH '$.b[*]' COLUMNS (o FOR ORDINALITY), NESTED PATH '$.c[*]' COLUMNS (c INT PATH '$')",
			"1,1,NULL; 1,2,NULL; 1,NULL,5; 2,NULL,NULL; 3,NULL,6"),
		rows(`[{}]`, "$[*]", "n INT PATH '$.a' ERROR ON EMPTY", "error"),
		rows(`["x"]`, "$[*]", "n INT PATH '$' ERROR ON ERROR", "error"),
	)
}
