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

func TestAUniqueExpressionHasTheCollationThatItsMakersQueriesHave(t *testing.T) {
	const blind = "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"
	cases := []compattest.Case{failingWrite("INSERT INTO u VALUES ('a'), ('a ')", "1062", blind,
		"CREATE TABLE u (s VARCHAR(9), UNIQUE ((CAST(s AS CHAR(9))))) COLLATE utf8mb4_general_ci")}
	for _, key := range []string{"IFNULL(s, '')", "IF(s IS NULL, '', s)", "CASE WHEN s IS NULL THEN '' ELSE s END", "CONCAT('x', s)"} {
		cases = append(cases, afterWrites("SELECT s FROM u ORDER BY s", "AB; ab", blind,
			"CREATE TABLE u (s VARCHAR(9), UNIQUE (("+key+"))) COLLATE utf8mb4_0900_bin", "REPLACE INTO u VALUES ('ab'), ('AB'), ('ab')"))
	}
	compattest.Run(t, mixedTexts, cases...)
}

func TestAStoredCaseMatchesEverySpellingOfAText(t *testing.T) {
	const formula = "CASE s WHEN 'strasse' THEN 'street' WHEN 'weg' THEN 'way' ELSE s END"
	cases := []compattest.Case{refusedWrite("CREATE TABLE u (s VARCHAR(9) COLLATE utf8mb4_general_ci, " +
		"g VARCHAR(9) AS (CASE s WHEN 'a' THEN 'x' WHEN 'z' COLLATE utf8mb4_bin THEN 'y' ELSE s END))")}
	for collation, text := range map[string]string{"utf8mb4_0900_ai_ci": "'straße'", "utf8mb4_bin": "'strasse '"} {
		insert := "INSERT INTO u (s) VALUES (" + text + "), ('platz')"
		cases = append(cases,
			afterWrites("SELECT g FROM u ORDER BY g", "platz; street",
				"CREATE TABLE u (s VARCHAR(9), g VARCHAR(9) AS ("+formula+") STORED) COLLATE "+collation, insert),
			afterWrites("SELECT g FROM u ORDER BY g", "platz!; street!", "CREATE TABLE u (s VARCHAR(9)) COLLATE "+collation, insert,
				"ALTER TABLE u ADD g VARCHAR(9) AS (CONCAT("+formula+", '!')) STORED"))
	}
	compattest.Run(t, mixedTexts, cases...)
}
