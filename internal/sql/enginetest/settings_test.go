package enginetest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var settingsSetup = []string{
	"CREATE TABLE t (id INT PRIMARY KEY, k INT, v INT, KEY (k))",
	"INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)",
}

// under gives each of the cases a setting.
func under(setting string, cases ...compattest.Case) []compattest.Case {
	for i := range cases {
		cases[i].Setup = append([]string{"SET " + setting}, cases[i].Setup...)
	}
	return cases
}

func TestSafeUpdates(t *testing.T) {
	compattest.Run(t, settingsSetup, under("sql_safe_updates = 1", []compattest.Case{
		{Query: "DELETE FROM t", Want: "error: 1175"},
		{Query: "UPDATE t SET v = 0", Want: "error: 1175"},
		{Query: "DELETE FROM t WHERE v = 1", Want: "error: 1175"},
		{Query: "DELETE FROM t WHERE TRUE", Want: "error: 1175"},
		{Query: "UPDATE t SET v = 0 WHERE id + 0 = 1", Want: "error: 1175"},
		{Query: "UPDATE t SET v = 0 WHERE id = 1 OR v = 2", Want: "error: 1175"},
		{Query: "UPDATE t SET v = 0 WHERE v > 0 ORDER BY id", Want: "error: 1175"},
		{Query: "UPDATE t a JOIN t b ON a.v = b.v SET a.k = 0", Want: "error: 1175"},
		{Query: "DELETE FROM t WHERE id = 1"},
		{Query: "UPDATE t SET v = 0 WHERE id = 1"},
		{Query: "UPDATE t SET v = 0 WHERE id IN (1, 2) AND v > 0"},
		{Query: "UPDATE t SET v = 0 WHERE k = 2"},
		{Query: "UPDATE t SET v = 0 WHERE id > 0"},
		{Query: "DELETE FROM t WHERE v = 1 LIMIT 1"},
		{Query: "UPDATE t SET v = 0 LIMIT 1"},
		{Query: "UPDATE t a JOIN t b ON a.id = b.k SET a.v = 0 WHERE b.id = 1"},
		{Query: "TRUNCATE t"},
	}...)...)
}

func TestSelectLimit(t *testing.T) {
	compattest.Run(t, settingsSetup, under("sql_select_limit = 1", []compattest.Case{
		{Query: "SELECT id FROM t WHERE id BETWEEN 1 AND 3", Want: "1"},
		{Query: "SELECT * FROM t", Want: "1,1,1"},
		{Query: "SELECT DISTINCT v FROM t ORDER BY v DESC", Want: "3"},
		{Query: "SELECT v FROM t GROUP BY v HAVING v > 1 ORDER BY v", Want: "2"},
		{Setup: []string{"CREATE TABLE u (id INT)"}, Query: "SHOW TABLES", Want: "t"},
		{Query: "SELECT 1 UNION SELECT 2", Want: "1"},
		{Query: "SELECT id FROM t ORDER BY id LIMIT 2", Want: "1; 2"},
		{Query: "SELECT id + 1 FROM t ORDER BY v LIMIT 2 OFFSET 1", Want: "3; 4"},
		{Query: "SELECT COUNT(*), (SELECT SUM(v) FROM t) FROM (SELECT v + 1 FROM t) d", Want: "3,6"},
		{Setup: []string{"CREATE VIEW w AS SELECT id + 3 AS n FROM t"}, Query: "SELECT COUNT(*) FROM w", Want: "3"},
		{Setup: []string{"SET sql_select_limit = 0"}, Query: "SELECT * FROM t"},
		{Setup: []string{"SET sql_select_limit = DEFAULT"}, Query: "SELECT id FROM t ORDER BY id", Want: "1; 2; 3"},
		{Setup: []string{"SET sql_select_limit = 18446744073709551615"}, Query: "SELECT v FROM t", Want: "1; 2; 3"},
	}...)...)
}

func TestSelectLimitLeavesRowsToBeCounted(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, settingsSetup...)
	c.Must(t, "SET sql_select_limit = 1", "SELECT SQL_CALC_FOUND_ROWS * FROM t")
	assert.Equal(t, "3", c.Ask("SELECT FOUND_ROWS()"))
}

func TestSetComputesAllValuesFirst(t *testing.T) {
	swap := []string{"SET @a = 1, @b = 2", "SET @a = @b, @b = @a"}
	compattest.Run(t, swap, compattest.Case{Query: "SELECT @a, @b", Want: "2,1"})
}

func TestMaxExecutionTime(t *testing.T) {
	const endless = "SELECT COUNT(*) FROM t WHERE SLEEP(3600) = 0"
	compattest.Run(t, settingsSetup,
		compattest.Case{Setup: []string{"SET max_execution_time = 20"}, Query: endless, Want: "error: 3024"},
		compattest.Case{
			Query: strings.Replace(endless, " ", " /*+ max_execution_time(20) */ ", 1), Want: "error: 3024",
		},
		compattest.Case{Setup: []string{"SET max_execution_time = 1"}, Query: "UPDATE t SET v = SLEEP(0.01)"})

	c := compattest.Ours(t).Fresh(t)
	c.Must(t, settingsSetup...)
	c.Must(t, "BEGIN", "DELETE FROM t WHERE id = 1", "SET max_execution_time = 20")
	assert.Contains(t, c.Ask(endless), "error 3024")
	c.Must(t, "SET max_execution_time = 0")
	assert.Equal(t, "2", c.Ask("SELECT COUNT(*) FROM t"), "the transaction must go on")
}

func TestSQLModes(t *testing.T) {
	stored := []string{
		`CREATE TABLE p (s VARCHAR(9) PRIMARY KEY, d VARCHAR(9) DEFAULT 'a\b')`,
		`INSERT INTO p (s) VALUES ('C:\new')`,
	}
	compattest.Run(t, nil, under("sql_mode = 'NO_BACKSLASH_ESCAPES'", []compattest.Case{
		{Query: `SELECT HEX('C:\new'), HEX("\"), 'it''s\' /* ' */, HEX('\0')`, Want: `433A5C6E6577,5C,it's\,5C30`},
		{Query: "SELECT 1 AS `'`, LENGTH('\\n') -- '", Want: "1,2"},
		{
			Query: `SELECT 'a\b' LIKE 'a\b', 'a\b' LIKE 'a\_', 'a_' LIKE 'a\_', 'a_' LIKE 'a|_' ESCAPE '|'`,
			Want:  "1,1,0,1",
		},
		{Setup: stored, Query: `SELECT s, d FROM p WHERE s = 'C:\new'`, Want: `C:\new,a\b`},
		{
			Setup: []string{`CREATE VIEW v AS SELECT 'a\n' AS s`, "SET sql_mode = ''"},
			Query: "SELECT s FROM v", Want: `a\n`,
		},
		{Setup: []string{`PREPARE p FROM 'SET @n = LENGTH(''\n'')'`, "EXECUTE p"}, Query: "SELECT @n", Want: "2"},
		{Query: `CREATE VIEW v AS SELECT 'a' LIKE 'b'`, Want: "error: needs an ESCAPE", Refused: true},
	}...)...)
	compattest.Run(t, settingsSetup, []compattest.Case{
		{Setup: []string{"SET sql_mode = 'ANSI_QUOTES'"}, Query: `SELECT "v" FROM "t" WHERE "id" = 2`, Want: "2"},
		{
			Setup: []string{"SET sql_mode = 'ANSI_QUOTES'"},
			Query: `SELECT v FROM t WHERE id = "k" AND id = 2`, Want: "2",
		},
		{Setup: []string{"SET sql_mode = 'ANSI'"}, Query: `SELECT "v" || 'x' FROM t WHERE id = 2`, Want: "2x"},
		{
			Setup: []string{"SET sql_mode = 'ANSI'"},
			Query: "CREATE TABLE u (r REAL)", Want: "error: REAL", Refused: true,
		},
		{Setup: []string{"SET sql_mode = 'TRADITIONAL'"}, Query: "UPDATE t SET v = 1 / 0", Want: "error: 1365"},
		{
			Setup: []string{"SET sql_mode = 'TRADITIONAL'"},
			Query: "INSERT INTO t VALUES (9, 1 % 0, 0)", Want: "error: 1365",
		},
		{Setup: []string{"SET sql_mode = 'TRADITIONAL'"}, Query: "SELECT 1 / 0", Want: "NULL"},
		{Setup: []string{"SET sql_mode = traditional"}, Query: "SELECT @@sql_mode LIKE '%STRICT_ALL%'", Want: "1"},
	}...)
}

func TestSettingsThatWouldBeIgnoredAreRefused(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	for _, setting := range []string{
		"sql_mode = 'HIGH_NOT_PRECEDENCE'", "sql_mode = CONCAT(@@sql_mode, ',pad_char_to_full_length')",
		"sql_mode = 64",
		"GLOBAL sql_mode = 'ALLOW_INVALID_DATES'", "GLOBAL read_only = 1", "GLOBAL max_connections = 5",
		"timestamp = 1000",
		"insert_id = 5", "sql_auto_is_null = 1", "div_precision_increment = 8", "default_week_format = 1",
		"lc_time_names = 'de_DE'", "sql_require_primary_key = ON", "cte_max_recursion_depth = 5",
		"max_error_count = 10",
		"block_encryption_mode = 'aes-256-cbc'", "explicit_defaults_for_timestamp = 0", "sql_quote_show_create = 0",
	} {
		assert.Contains(t, c.Ask(fmt.Sprintf("SET sql_safe_updates = 1, @x = 1, %s", setting)), "error 1235", setting)
		assert.Equal(t, "0,NULL", c.Ask("SELECT @@sql_safe_updates, @x"), "a refused SET must change nothing")
	}
	assert.Contains(t, c.Ask("SELECT /*+ SET_VAR(sql_mode = '') */ 1"), "error 1235")
}

// These are what drivers, ORMs and dump programs send when they connect.
func TestUsualSettingsAreAccepted(t *testing.T) {
	compattest.Ours(t).Fresh(t).Must(t,
		"SET character_set_results = NULL", "SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci", "SET NAMES 'utf8'",
		"SET AUTOCOMMIT = 0", "SET autocommit=1", "SET SQL_SELECT_LIMIT=DEFAULT", "SET net_write_timeout=600",
		"SET SESSION TRANSACTION READ WRITE", "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
		"SET SQL_AUTO_IS_NULL = 0", "SET default_storage_engine=INNODB", "SET time_zone='+00:00'",
		"SET NAMES utf8mb4, @@SESSION.sql_mode = CONCAT(CONCAT(@@sql_mode, ',STRICT_ALL_TABLES'),"+
			" ',NO_AUTO_VALUE_ON_ZERO'), @@SESSION.sql_auto_is_null = 0, @@SESSION.wait_timeout = 2147483",
		"set sql_mode=CONCAT(@@sql_mode,',STRICT_TRANS_TABLES'), session_track_schema=1",
		"set session sql_mode='ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,"+
			"ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION'",
		"/*!40100 SET @@SQL_MODE='' */", "/*!80000 SET SESSION information_schema_stats_expiry=0 */",
		"SET SESSION NET_READ_TIMEOUT= 86400, SESSION NET_WRITE_TIMEOUT= 86400", "SET SQL_QUOTE_SHOW_CREATE=1",
		"SET @OLD_UNIQUE_CHECKS=@@UNIQUE_CHECKS, UNIQUE_CHECKS=0", "SET UNIQUE_CHECKS=@OLD_UNIQUE_CHECKS",
		"SET @OLD_SQL_NOTES=@@SQL_NOTES, SQL_NOTES=0", "SET FOREIGN_KEY_CHECKS=0", "SET @@SESSION.SQL_LOG_BIN= 0",
		"SET SESSION group_concat_max_len = 1000000", "SET SESSION innodb_lock_wait_timeout = 5",
		"SET SESSION cte_max_recursion_depth = 5000", "SET lc_time_names = 'en_US'", "SET lc_messages = 'en_US'")
}
