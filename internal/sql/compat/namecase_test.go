package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAColumnsNameMayChangeItsCase(t *testing.T) {
	const names = "SELECT column_name FROM information_schema.columns " +
		"WHERE table_schema = 'db' AND table_name = 't' ORDER BY ordinal_position"
	compattest.Run(t, speltTables,
		afterAll(names, "ID; N; s; j", "ALTER TABLE t RENAME COLUMN id TO ID, RENAME COLUMN n TO N, RENAME COLUMN s TO s"),
		afterAll("INSERT INTO bare VALUES (9)", "error: 1452", "ALTER TABLE bare ADD FOREIGN KEY (id) REFERENCES t (id)",
			"ALTER TABLE t RENAME COLUMN id TO ID", "INSERT INTO bare VALUES (1)"),
		asked("ALTER TABLE t RENAME COLUMN n TO S", "error: 1060"),
	)
}

func TestACounterFindsItsKeyInAnyCase(t *testing.T) {
	const inserted, query = "INSERT INTO bare (id) VALUES (NULL)", "SELECT id FROM bare"
	compattest.Run(t, speltTables,
		afterAll(query, "1", "ALTER TABLE bare ADD PRIMARY KEY (ID), MODIFY ID INT AUTO_INCREMENT", inserted),
		afterAll(query, "1", "ALTER TABLE bare ADD KEY (id)", "ALTER TABLE bare CHANGE id Id INT AUTO_INCREMENT", inserted),
		afterAll(query, "1", "ALTER TABLE bare ADD k INT DEFAULT 0 PRIMARY KEY",
			"ALTER TABLE bare DROP PRIMARY KEY, ADD PRIMARY KEY (ID), MODIFY ID INT AUTO_INCREMENT", inserted),
		afterAll(query, "1", "DROP TABLE bare", "CREATE TABLE bare (id INT AUTO_INCREMENT, KEY (ID))", inserted),
	)
}
