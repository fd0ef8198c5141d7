package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestABadForeignKeyGetsMySQLsNumber(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE p (id INT PRIMARY KEY, note TEXT)")
	for columns, number := range map[string]string{
		"a INT, b INT, FOREIGN KEY (a, b) REFERENCES p (id)":                              "1239",
		"a TEXT, FOREIGN KEY (a) REFERENCES p (note)":                                     "1170",
		"a INT, b INT AS (a) STORED, FOREIGN KEY (a) REFERENCES p (id) ON UPDATE CASCADE": "1215",
	} {
		assert.Contains(t, conn.Ask("CREATE TABLE c ("+columns+")"), number)
	}
}
