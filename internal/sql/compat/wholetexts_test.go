package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAUniqueIndexOnALongTextGoesByItsCollation(t *testing.T) {
	const convert = "ALTER TABLE u CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin"
	const member = "CREATE TABLE u (j JSON, UNIQUE ((j->>'$.k')))"
	const folded = "CREATE TABLE u (s TEXT COLLATE utf8mb4_general_ci, UNIQUE ((CONCAT(s, ''))))"
	compattest.Run(t, mixedTexts,
		failingWrite(convert, "1062", "CREATE TABLE u (s TEXT, UNIQUE (s))", "INSERT INTO u VALUES ('a'), ('a ')"),
		failingWrite(`INSERT INTO u VALUES ('{"k": "a"}'), ('{"k": "a "}')`, "1062", member),
		afterWrites("SELECT COUNT(*) FROM u", "2", member, `INSERT INTO u VALUES ('{"k": "a"}'), ('{"k": "A"}')`),
		afterWrites("SELECT s FROM u ORDER BY s", "a; b", folded, "ALTER TABLE u ADD n INT FIRST", "CREATE INDEX n ON u (n)",
			"INSERT IGNORE INTO u (s) VALUES ('a'), ('A'), ('b')"))
}
