package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestClausesOfOneAlterSeeEachOther(t *testing.T) {
	after := func(clauses, want string) compattest.Case {
		return compattest.Case{
			Setup: []string{"ALTER TABLE t " + clauses}, Query: "SELECT * FROM t WHERE k = 4", Want: want,
		}
	}
	refused := func(clauses, want string) compattest.Case {
		return compattest.Case{Query: "ALTER TABLE t " + clauses, Want: want, Refused: true}
	}
	compattest.Corrects(t,
		[]string{
			"CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, k INT, KEY (k))", "INSERT INTO t VALUES (1, 2, 3, 4)",
		},
		after("MODIFY a INT AFTER b, MODIFY b BIGINT", "1,3,2,4"),
		after("MODIFY k INT FIRST, MODIFY a CHAR(5), ADD z INT DEFAULT 7 AFTER id", "4,1,7,2,3"),
		after("MODIFY b INT FIRST, DROP PRIMARY KEY, ADD PRIMARY KEY (b)", "3,1,2,4"),
		after("CHANGE a y CHAR(3), CHANGE b a VARCHAR(4)", "1,2,3,4"),
		after("DROP a, ADD a INT DEFAULT 9 FIRST, MODIFY b TEXT", "9,1,3,4"),
		after("DROP PRIMARY KEY, ADD n INT AUTO_INCREMENT FIRST, ADD PRIMARY KEY (n)", "1,1,2,3,4"),
		compattest.Case{Query: "ALTER TABLE t CHANGE a b INT", Want: "error: 1060"},
		compattest.Case{Query: "ALTER TABLE t RENAME COLUMN a TO z, DROP z", Want: "error"},
		refused("CHANGE a b INT, CHANGE b a INT", "error: two statements"),
	)
}

func TestANewDefaultCollationHoldsForTheWholeStatement(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, kept VARCHAR(5), e ENUM('a'))"},
		afterWrite("ALTER TABLE t ADD s VARCHAR(5), MODIFY e ENUM('a', 'b'), DEFAULT COLLATE utf8mb4_general_ci",
			"SELECT column_name FROM information_schema.columns WHERE table_schema = 'db' AND "+
				"collation_name = 'utf8mb4_general_ci' ORDER BY 1", "e; s"),
	)
}

func TestAConversionHoldsForTheColumnsAndTheLastCollationForTheTable(t *testing.T) {
	const convert, other = "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci", "COLLATE utf8mb4_general_ci"
	collations := func(clauses, want string) compattest.Case {
		return afterWrite("ALTER TABLE t "+clauses, "SELECT DISTINCT collation_name, table_collation FROM "+
			"information_schema.columns c JOIN information_schema.tables t USING (table_schema, table_name) "+
			"WHERE table_schema = 'db' AND collation_name IS NOT NULL ORDER BY 1", want)
	}
	const converted, apart = "utf8mb4_unicode_ci,utf8mb4_unicode_ci", "utf8mb4_unicode_ci,utf8mb4_general_ci"
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(5), e ENUM('a'))"},
		collations(convert+", "+other, apart),
		collations("DEFAULT "+other+", "+convert, converted),
		collations(other+", CONVERT TO CHARACTER SET utf8mb4", "utf8mb4_0900_ai_ci,utf8mb4_0900_ai_ci"),
		collations(convert+", DEFAULT CHARSET utf8mb4", converted),
		collations("CONVERT TO CHARSET utf8mb4, "+convert, converted),
		collations(convert+", ENGINE = InnoDB CHARSET = utf8mb4 "+other+", ADD (n TEXT, d DATE), MODIFY e SET('a')", apart),
		collations(convert+", ADD n CHAR(2) COLLATE latin1_bin, CHANGE s z TEXT(9) CHARSET ascii, ADD o NCHAR(2)", converted),
		collations(convert+", ADD n CHAR(2) CHARSET binary", converted),
		collations(convert+", ADD n CHAR(2) BINARY", "utf8mb4_bin,utf8mb4_unicode_ci; "+converted),
		failingWrite("ALTER TABLE t CHARSET latin1, "+convert, "1302"),
	)
}
