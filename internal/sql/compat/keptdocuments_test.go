package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestADocumentThatIsSetToItsOwnTextStays(t *testing.T) {
	const update = "UPDATE t SET j = CASE id WHEN 1 THEN '[2]' ELSE j END"
	compattest.Run(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, j JSON)", "INSERT INTO t VALUES (1, '[1]'), (2, JSON_ARRAY(1.50)), (3, '\"4\"')",
	},
		afterWrite(update, "SELECT j FROM t ORDER BY id", `[2]; [1.50]; "4"`),
		afterWrite("UPDATE t SET j = '4' WHERE id = 3", "SELECT JSON_TYPE(j) FROM t WHERE id = 3", "INTEGER"),
		afterWrite("UPDATE t SET j = CAST('[1.50]' AS JSON) WHERE id = 2", "SELECT j FROM t WHERE id = 2", "[1.5]"),
		afterWrite("UPDATE t SET j = '[1.50]' WHERE id = 2", "SELECT j FROM t WHERE id = 2", "[1.5]"),
		afterWrite("UPDATE t SET j = IF(id = 1, '[2.50]', j)", "SELECT j FROM t ORDER BY id", `[2.5]; [1.50]; "4"`),
		afterWrite("UPDATE t SET j = COALESCE(j, '{}')", "SELECT j FROM t ORDER BY id", `[1]; [1.50]; "4"`),
		afterWrite("UPDATE t SET j = IFNULL(IF(id = 1, NULL, j), '{}')", "SELECT j FROM t ORDER BY id", `{}; [1.50]; "4"`),
		afterWrite("UPDATE t SET j = IF(id > 1, IF(id = 3, '5', j), NULL)", "SELECT j FROM t ORDER BY id", `NULL; [1.50]; 5`),
		afterWrite("INSERT INTO t VALUES (2, '[]') ON DUPLICATE KEY UPDATE j = IF(id = 1, '[]', j)",
			"SELECT j FROM t WHERE id = 2", "[1.50]"),
		asked("UPDATE t SET j = IF(id = 1, 'no document', j)", "error"),
	)
}
