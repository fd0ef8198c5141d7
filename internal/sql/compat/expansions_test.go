package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var expandingCollations = []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci"}

func TestACharacterMayWeighAsTwoOrNothing(t *testing.T) {
	for _, collation := range expandingCollations {
		for _, keys := range []string{"", ", KEY (s)", ", KEY (s, id), KEY (x(40))"} {
			cases := expansionCases()
			for i := range cases {
				cases[i].Query = strings.ReplaceAll(cases[i].Query, "@", "COLLATE "+collation)
			}
			compattest.Run(t, []string{
				"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(6), x TEXT" + keys + ") COLLATE " + collation,
				"INSERT INTO t (id, s) VALUES (1, 'maß'), (2, 'MASS'), (3, 'mast'), (4, 'ma\u0301ss'), (5, 'œ'), (6, 'oe')",
				"UPDATE t SET x = s",
			}, cases...)
		}
	}
}

func expansionCases() []compattest.Case {
	return []compattest.Case{
		asked("SELECT 'ß' = 'ss' @, 'ß' < 'st' @, 'ﬁ' <=> 'fi' @, STRCMP('ß', 'SS' @), 'a\u0301b' = 'a b' @", "1,1,1,0,0"),
		asked("SELECT id FROM t WHERE id = 1 AND 'ß' = 'ss' @ AND 'ß' @ IN ('SS', 'x') AND s > CONCAT('MASR' @)", "1"),
		asked("SELECT INSTR('maß' @, 'ss'), INSTR('mass' @, 'ß'), INSTR('ßb' @, 'b'), INSTR('ß' @, 's')", "3,3,2,1"),
		asked("SELECT FIND_IN_SET('ss', 'a,ß' @), FIELD('ss' @, 'a', 'ß')", "2,2"),
		asked("SELECT id FROM t WHERE s = 'mass' ORDER BY id", "1; 2; 4"),
		asked("SELECT id FROM t WHERE id < 9 AND s = 'maß' ORDER BY id", "1; 2; 4"),
		asked("SELECT id FROM t WHERE x = 'mass' ORDER BY id", "1; 2; 4"),
		asked("SELECT id FROM t WHERE s < 'mast' ORDER BY id", "1; 2; 4"),
		asked("SELECT id FROM t WHERE s IN ('oe', 'z', 'œ') ORDER BY id", "5; 6"),
		asked("SELECT id FROM t WHERE s BETWEEN 'masr' AND 'mass' ORDER BY id", "1; 2; 4"),
		asked("SELECT id FROM t WHERE s LIKE 'maß%' OR s LIKE 'o%' OR s LIKE 'ma s%' ORDER BY id", "1; 6"),
		asked("SELECT CASE s WHEN 'mass' THEN 1 END, NULLIF(s, 'mass') FROM t WHERE id = 1", "1,NULL"),
		asked("SELECT id FROM t ORDER BY s, id", "1; 2; 4; 3; 5; 6"),
		asked("SELECT COUNT(*) n FROM t GROUP BY s ORDER BY n", "1; 2; 3"),
		asked("SELECT COUNT(DISTINCT s), COUNT(DISTINCT x) FROM t", "3,3"),
		asked("SELECT MAX(s) FROM t WHERE id < 4", "mast"),
		asked("SELECT COUNT(*) FROM t a JOIN t b ON a.s = b.s", "14"),
		afterWrite("DELETE FROM t WHERE s = 'MAß'", "SELECT id FROM t ORDER BY id", "3; 5; 6"),
	}
}

func TestAKeyTakesOneSpelling(t *testing.T) {
	const duplicate, orphan = "error: 1062", "error: 1452"
	for _, collation := range expandingCollations {
		compattest.Run(t, []string{
			"CREATE TABLE p (s VARCHAR(9) PRIMARY KEY, u VARCHAR(9) UNIQUE, x TEXT, UNIQUE (x(40))) COLLATE " + collation,
			"CREATE TABLE c (s VARCHAR(9), FOREIGN KEY (s) REFERENCES p (s) ON DELETE CASCADE) COLLATE " + collation,
			"INSERT INTO p VALUES ('Straße', 'œuf', 'maß'), ('a\u0301b', 'e\u0301', NULL)",
			"INSERT INTO c VALUES ('STRASSE'), ('straße'), ('ab')",
		},
			asked("INSERT INTO p (s) VALUES ('Strasse')", duplicate),
			asked("INSERT INTO p (s, u) VALUES ('x', 'oeuf')", duplicate),
			asked("INSERT INTO p (s, x) VALUES ('x', 'MASS')", duplicate),
			asked("INSERT INTO p (s) VALUES ('ßs'), ('x'), ('sß')", duplicate),
			asked("INSERT INTO p (s) VALUES ('ss'), ('x'), ('ß')", duplicate),
			asked("UPDATE p SET u = 'é' WHERE s = 'strasse'", duplicate),
			asked("INSERT INTO c VALUES ('a b')", orphan),
			asked("SELECT u FROM p WHERE s = 'a b'", ""),
			afterWrite("DELETE FROM c WHERE s = 'ab'", "ALTER TABLE c ADD UNIQUE (s)", duplicate),
			afterWrite("DELETE FROM p WHERE s = 'strasse'", "SELECT s FROM c", "ab"),
			afterWrite("UPDATE p SET u = 'oeuf' WHERE u = 'oeuf'", "SELECT u FROM p WHERE s > 'b'", "oeuf"),
			afterWrite("INSERT INTO p (s) VALUES ('strasse') ON DUPLICATE KEY UPDATE u = 'new'",
				"SELECT s FROM p WHERE u = 'new'", "Straße"),
		)
	}
}

func TestAKeyThatOnlyTheStoredOrderTakesForAnotherOverwritesNothing(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", "UNIQUE"} {
		var cases []compattest.Case
		for _, write := range []string{"REPLACE INTO t VALUES (?, 2)", "INSERT INTO t VALUES (?, 2) ON DUPLICATE KEY UPDATE n = 2"} {
			cases = append(cases, compattest.Case{Query: write, Args: []any{"Rene\u0301Lee"}, Want: "error: 1235", Refused: true})
		}
		compattest.Run(t, []string{
			"CREATE TABLE t (s VARCHAR(9) " + key + ", n INT) COLLATE utf8mb4_unicode_ci", "INSERT INTO t VALUES ('Rene Lee', 1)",
		}, cases...)
	}
}

func TestKoreanSyllablesEqualTheirLetters(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (s VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_0900_ai_ci",
		"INSERT INTO t VALUES ('가나'), ('각'), ('김'), ('\u1102\u1161'), ('다')",
	},
		asked("SELECT s FROM t WHERE s IN ('\u1100\u1161나', '나', '가') ORDER BY s", "가나; \u1102\u1161"),
		asked("SELECT s FROM t WHERE s LIKE '가%'", "가나"),
		asked("SELECT COUNT(*) FROM t WHERE s BETWEEN '각' AND '나'", "3"))
}

func TestALockedTextIsLockedInEverySpelling(t *testing.T) {
	for _, condition := range []string{"s = 'mass'", "s = 'maß'", "s BETWEEN 'masr' AND 'mast'"} {
		for spelling, clashes := range map[string]bool{"maß": true, "mass": true, "\u00admass": true, "zebra": false} {
			server := compattest.Ours(t)
			first, second := server.Fresh(t), server.Connect(t)
			first.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9), KEY (s)) COLLATE utf8mb4_0900_ai_ci",
				"BEGIN", "SELECT id FROM t WHERE "+condition+" FOR UPDATE", "INSERT INTO t VALUES (1, 'other')")
			second.Must(t, fmt.Sprintf("INSERT INTO db.t VALUES (2, '%s')", spelling))
			assert.Equal(t, clashes, strings.HasPrefix(first.Ask("COMMIT"), "error 1213"), "%s, %q", condition, spelling)
		}
	}
}

func TestExpansionsAgainstMySQL(t *testing.T) {
	textScripts{
		collations: expandingCollations,
		starts:     []string{"", "s", "S", "ß", "ss", "\u00ads", "æ", "a"},
		ends:       []string{"", "", "s", "ß", "t", "e", "e\u0301", "\u0301", " ", "\u0301s", `\t`},
		length:     "9", prefix: "8", likes: [2]string{"s LIKE 'ß%'", "s LIKE 'ss%'"},
		alike: "FIELD(%s, $, $, $, $, $, $)", digest: "0917cc174c6c1122",
	}.compare(t)
}

func TestALanguagesLettersAgainstMySQL(t *testing.T) {
	textScripts{
		collations: []string{
			"utf8mb4_da_0900_ai_ci", "utf8mb4_danish_ci", "utf8mb4_cs_0900_ai_ci", "utf8mb3_czech_ci", "utf8mb4_de_pb_0900_ai_ci",
			"latin1_german2_ci", "utf8mb4_hu_0900_ai_ci", "utf8mb4_croatian_ci", "utf8mb4_lithuanian_ci",
		},
		starts: []string{"", "a", "aa", "Å", "ä", "c", "Ch", "h", "l", "ß"},
		ends:   []string{"", "", "a", "e", "h", "j", "s", "ss", "z", " "},
		length: "9", prefix: "8", likes: [2]string{"s LIKE 'l%' AND n > 0", "s LIKE 'h%'"},
		alike: "FIELD(%s, $, $, $, $, $, $)", digest: "49f2f5283e1e9883",
	}.compare(t)
}

func TestAccentsAndCasesAgainstMySQL(t *testing.T) {
	textScripts{
		collations: []string{"utf8mb4_0900_as_cs", "utf8mb4_0900_as_ci", "utf8mb4_sv_0900_as_cs", "utf8mb4_cs_0900_as_cs"},
		starts:     []string{"", "e", "E", "é", "e\u0301", "\u00ade", "ß", "ss", "ä", "c"},
		ends:       []string{"", "", "a", "A", "b", "h", "\u0301", "é", " "},
		length:     "9", prefix: "8", likes: [2]string{"s LIKE 'é%'", "s LIKE 'E%'"},
		alike: "FIELD(%s, $, $, $, $, $, $)", digest: "3119c997c7d4dd61",
	}.compare(t)
}

func TestALanguagesCollationHasItsOwnLetters(t *testing.T) {
	for _, c := range []struct{ collation, texts, sought, found, sorted string }{
		{"utf8mb4_de_pb_0900_ai_ci", "Müller Muller Mueller Muff", "mueller", "1,3", "1,3,4,2"},
		{"latin1_german2_ci", "Maße Mast Masse Masa", "MASSE", "1,3", "4,1,3,2"},
		{"utf8mb4_turkish_ci", "Straße Strasse Strast", "straße", "1,2", "1,2,3"},
		{"utf8mb4_da_0900_ai_ci", "Aarhus Zealand Århus Ans", "århus", "1,3", "4,2,1,3"},
		{"utf8mb4_czech_ci", "chata ihned hora cukr", "CHATA", "1", "4,3,1,2"},
		{"utf8mb4_0900_as_cs", "ac Ab éa eb e\u0301a ab", "éa", "3,5", "6,2,1,3,5,4"},
		{"utf8mb4_0900_as_ci", "eb Éa e\u0301a ea", "éa", "2,3", "4,2,3,1"},
	} {
		for _, key := range []string{"", ", KEY (s)"} {
			setup := []string{"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9)" + key + ") COLLATE " + c.collation}
			for i, text := range strings.Fields(c.texts) {
				setup = append(setup, fmt.Sprintf("INSERT INTO t VALUES (%d, '%s')", i+1, text))
			}
			compattest.Run(t, setup,
				asked("SELECT GROUP_CONCAT(id ORDER BY id) FROM t WHERE s = '"+c.sought+"'", c.found),
				asked("SELECT GROUP_CONCAT(id ORDER BY s, id) FROM t WHERE s BETWEEN 'a' AND 'åz' OR s > 'b'", c.sorted))
		}
	}
}

func TestOnlyItsOwnCharactersMakeACompoundLetter(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE cz (id INT PRIMARY KEY, s VARCHAR(9), KEY (s)) COLLATE utf8mb4_czech_ci",
		"INSERT INTO cz VALUES (1, 'ch'), (2, 'ćh'), (3, 'cH'), (4, 'CH '), (5, 'd'), (6, 'c h')",
		"CREATE TABLE hu (id INT PRIMARY KEY, s VARCHAR(9), UNIQUE (s)) COLLATE utf8mb4_hu_0900_ai_ci",
		"INSERT INTO hu VALUES (1, 'meccs'), (2, 'ßsz'), (3, 'ddzs'), (4, 'cs')",
	},
		asked("SELECT id FROM cz ORDER BY s, id", "6; 2; 3; 5; 1; 4"), asked("SELECT id FROM cz WHERE s = 'Ch' ORDER BY id", "1; 4"),
		asked("SELECT id FROM cz WHERE s = 'cH' ORDER BY id", "2; 3"), asked("SELECT COUNT(DISTINCT s) FROM cz", "4"),
		asked("SELECT id FROM cz WHERE s < 'd' ORDER BY id", "2; 3; 6"),
		asked("SELECT LOCATE('c', s), LOCATE('h', s), LOCATE('ch', s) FROM cz WHERE id < 3 ORDER BY id", "0,2,1; 1,2,0"),
		asked("SELECT id FROM hu WHERE s IN ('mecscs', 'ßsz', 'DZSdzs', 'cS') ORDER BY id", "1; 2; 3"),
		asked("INSERT INTO hu VALUES (5, 'MECSCS')", "error 1062"),
		compattest.Case{Query: "INSERT INTO hu VALUES (5, 'ćs')", Want: "error 1235", Refused: true},
		asked("SELECT 'ゝア' = 'ゝあ' COLLATE utf8mb4_ja_0900_as_cs", "0"))
}

func TestTurkishHasTwoLettersI(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE t (old VARCHAR(9) COLLATE utf8mb4_turkish_ci, new VARCHAR(9) COLLATE utf8mb4_tr_0900_ai_ci)",
		"INSERT INTO t VALUES ('iıIİ', 'iıIİ')",
	}, asked("SELECT UPPER(new), LOWER(new) FROM t", "IIIİ,iıii"),
		asked("SELECT UPPER(old), LOWER(old), UCASE(old), LCASE(CONCAT(old, 'I')) FROM t", "İIIİ,iııi,İIIİ,iııiı"),
		asked("SELECT COUNT(*) FROM t WHERE UPPER(old) = old", "1"),
		afterWrite("ALTER TABLE t ADD capitals VARCHAR(9) AS (UPPER(REPLACE(old, 'i', 'İ') COLLATE utf8mb4_0900_bin)) STORED",
			"SELECT capitals FROM t", "İIIİ"))
}
