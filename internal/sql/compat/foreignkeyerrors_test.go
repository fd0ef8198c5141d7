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

func TestAForeignKeyIsListedWithTheKeyToWhichItRefers(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, "CREATE TABLE p (a INT, b INT, c INT, PRIMARY KEY (a, b), UNIQUE u (c, b), UNIQUE v (b, a), KEY w (c))",
		"CREATE TABLE s (x INT, y INT, CONSTRAINT f FOREIGN KEY (x, y) REFERENCES p (a, b), "+
			"CONSTRAINT g FOREIGN KEY (x, y) REFERENCES p (c, b), CONSTRAINT h FOREIGN KEY (x, y) REFERENCES p (b, a))")
	assert.Equal(t, "PRIMARY; u; v", conn.Ask("SELECT unique_constraint_name FROM information_schema.referential_constraints "+
		"WHERE constraint_schema = DATABASE() ORDER BY constraint_name"))
}
