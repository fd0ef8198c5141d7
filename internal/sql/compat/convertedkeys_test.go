package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTheTablesOfAForeignKeyAreConvertedInTurnWithoutChecks(t *testing.T) {
	const off, on = "SET foreign_key_checks = 0", "SET foreign_key_checks = 1"
	const convert = " CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci"
	const parent, child = "ALTER TABLE p" + convert, "ALTER TABLE c" + convert
	halfway := failingWrite("INSERT INTO c VALUES (3, 'b')", "3780", off, parent, on)
	halfway.Refused = true
	compattest.Run(t, []string{
		"CREATE TABLE p (id VARCHAR(5) PRIMARY KEY)",
		"CREATE TABLE c (id INT PRIMARY KEY, p VARCHAR(5), FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
		"INSERT INTO p VALUES ('a'), ('b')", "INSERT INTO c VALUES (1, 'a'), (2, 'b')",
	},
		afterWrites("SELECT id FROM c", "2", off, parent, child, on, "INSERT INTO c VALUES (3, 'A')", "DELETE FROM p WHERE id = 'a'"),
		failingWrite("INSERT INTO c VALUES (3, 'x')", "1452", off, child, parent, on),
		failingWrite(parent, "3780"),
		halfway,
	)
}
