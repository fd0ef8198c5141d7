package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestOnlyALackingCharacterBecomesAQuestionMark(t *testing.T) {
	compattest.Corrects(t, nil,
		asked("SELECT CONVERT('Győr' USING latin1), CONVERT('Iași' USING ascii), CAST('Łódź' AS CHAR CHARACTER SET latin1)", "Gy?r,Ia?i,?ód?"),
		asked("SELECT CONVERT('őrs' USING latin1), CONVERT('a東b' USING latin1), CONVERT('a😀b' USING utf8mb3)", "?rs,a?b,a?b"),
		asked("SELECT HEX(CONVERT('é😀' USING utf16)), HEX(CONVERT('€ő' USING latin1))", "00E9D83DDE00,803F"),
	)
}

func TestClassesHaveTheLettersOfAllScripts(t *testing.T) {
	compattest.Run(t, nil,
		asked("SELECT REGEXP_REPLACE('मुंबई 1', '[^[:alnum:]]+', '-'), 'วาดุซ' REGEXP '^[[:alpha:]]+$'", "मुंबई-1,1"),
		asked("SELECT 'Ⅻ' REGEXP '[[:upper:]]', 'ª' REGEXP '[[:lower:]]', 'a\u200cb' REGEXP '^\\\\w+$', '\u200f' REGEXP '[[:print:]]'", "1,1,1,1"),
	)
}

func TestACollationPairsOnlyTheLettersThatItKnows(t *testing.T) {
	compattest.Corrects(t, []string{
		"CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci)", "INSERT INTO t VALUES (1, 'თბილისი')",
	},
		asked("SELECT UPPER(name), name = UPPER('თბილისი'), UPPER('Βαντουζ ӏԑ') FROM t", "თბილისი,1,ΒΑΝΤΟΥΖ ӀԐ"),
		asked("SELECT LOWER('ЧӀА ԀႠ' COLLATE utf8mb4_general_ci), LOWER('ЧӀА ԀႠ' COLLATE utf8mb4_unicode_520_ci)", "чӀа ԀႠ,чӏа ԁⴀ"),
		asked("SELECT UPPER(CONVERT('éÿµœ' USING latin1)), UPPER('ÿµϲ' COLLATE utf8mb4_bin)", "Éÿµœ,ŸΜΣ"),
		afterWrite("CREATE INDEX capitals ON t ((UPPER(name)))", "SELECT id FROM t WHERE UPPER(name) = UPPER('თბილისი')", "1"),
		afterWrite("ALTER TABLE t ADD up VARCHAR(20) AS (UPPER(name)) STORED", "SELECT id FROM t WHERE up = UPPER('თბილისი')", "1"),
	)
}
