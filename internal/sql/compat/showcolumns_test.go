package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestColumnsAreDescribed(t *testing.T) {
	const listed = " FROM information_schema.columns WHERE table_schema = 'db' AND table_name = 't' "
	compattest.Corrects(t, []string{`CREATE TABLE t (
		id INT PRIMARY KEY, kind VARCHAR(9) COLLATE utf8mb4_0900_ai_ci NOT NULL DEFAULT 'it''s',
		day DATE DEFAULT '2024-02-03',
		seen TIMESTAMP DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP, twice INT AS (id * 2), code INT,
		KEY (kind, day), UNIQUE (day, seen), KEY (code), UNIQUE (code))`,
	}, []compattest.Case{
		{Query: "SHOW COLUMNS FROM t LIKE 'kind'", Want: "kind,varchar(9),NO,MUL,it's,"},
		{Query: "DESCRIBE t day", Want: "day,date,YES,MUL,2024-02-03,"},
		{Query: "SHOW FULL COLUMNS FROM t WHERE `Collation` = 'utf8mb4_0900_bin'", Want: ""},
		{Query: "SELECT column_key" + listed + "ORDER BY ordinal_position", Want: "PRI; MUL; MUL; ; ; UNI"},
		{Query: "SELECT column_default" + listed + "AND column_name = 'day'", Want: "2024-02-03"},
		{
			Query: "SELECT extra" + listed + "AND extra <> '' ORDER BY ordinal_position",
			Want:  "DEFAULT_GENERATED on update CURRENT_TIMESTAMP; VIRTUAL GENERATED",
		},
		{
			Setup: []string{"CREATE TABLE u (a INT NOT NULL, b INT NOT NULL, UNIQUE (a, b))"},
			Query: "SHOW COLUMNS FROM u", Want: "a,int,NO,PRI,NULL,; b,int,NO,PRI,NULL,",
		},
	}...)
}
