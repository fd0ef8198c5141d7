package compat_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestACharactersWeightMayDependOnItsNeighbour(t *testing.T) {
	for _, c := range []struct{ collation, texts, sought, found, sorted, distinct string }{
		{"ja_0900_as_cs", "あゝ アヽ あヽ アゝ あ\u200bゝ ああ", "あヽ", "3,4,5", "3,4,5,1,2,6", "3"},
		{"ja_0900_as_cs", "いすゞ イスヾ いすゝ\u3099 いすず いすヾ", "いすゞ", "1,2", "5,3,1,2,4", "4"},
		{"ja_0900_as_cs", "ガー カ\u3099ー がー かゞ かあ", "ガー", "1,3", "4,2,5,1,3", "4"},
		{"ja_0900_as_cs", "ゝあ ゝア ヽア ヽあ ゝあ\u200b", "ゝあ", "1,3", "2,4,5,1,3", "2"},
		{"ja_0900_as_cs_ks", "ーあア ーアあ ーアあ\u200b", "ーアあ", "2", "3,2,1", "3"},
		{"zh_0900_as_cs", "ế e\u0302\u0301 ê\u0301 e\u0302\u0304 ê\u0304", "ế", "1,2", "3,5,4,1,2", "4"},
		{"zh_0900_as_cs", "重要 上海 重庆 北京 重\u200b庆 沈阳 大连", "重庆", "3", "4,3,7,2,6,5,1", "7"},
		{"lt_0900_ai_ci", "i\u0307\u0301 i i\u0307 i\u0307\u0300 ia", "i", "2,3", "2,3,1,4,5", "3"},
		{"cs_0900_ai_ci", "c c\ufdfa ćh c\ufdfah", "c", "1", "1,3,2,4", "4"},
		{"czech_ci", "c c\ufdfa ćh c⨌h", "c", "1", "1,4,3,2", "4"},
	} {
		for _, key := range []string{"", ", KEY (s)"} {
			setup := []string{"CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9)" + key + ") COLLATE utf8mb4_" + c.collation}
			for i, text := range strings.Fields(c.texts) {
				setup = append(setup, fmt.Sprintf("INSERT INTO t VALUES (%d, '%s')", i+1, text))
			}
			const ids = "SELECT GROUP_CONCAT(id ORDER BY id) FROM t WHERE "
			compattest.Run(t, setup,
				asked(fmt.Sprintf(ids+"s = '%s'", c.sought), c.found),
				asked(fmt.Sprintf(ids+"FIND_IN_SET(s, 'other,%s')", c.sought), c.found),
				asked("SELECT GROUP_CONCAT(id ORDER BY s, id) FROM t WHERE s > ' '", c.sorted),
				asked("SELECT COUNT(DISTINCT s) FROM t", c.distinct))
		}
	}
}

func TestAKeyKeepsMarksAndWordsApart(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE ja (s VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_ja_0900_as_cs",
		"INSERT INTO ja VALUES ('こゝろ'), ('データ'), ('人々')",
		"CREATE TABLE zh (s VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_zh_0900_as_cs",
		"INSERT INTO zh VALUES ('ế'), ('重庆'), ('重要'), ('北京')",
	},
		asked("INSERT INTO ja VALUES ('でーた')", "error 1062"), asked("INSERT INTO zh VALUES ('e\u0302\u0301')", "error 1062"),
		compattest.Case{Query: "INSERT INTO ja VALUES ('こヽろ')", Want: "error 1235", Refused: true},
		asked("SELECT s FROM ja WHERE s LIKE 'デー%' OR s = '人々' ORDER BY s", "データ; 人々"),
		asked("SELECT s FROM zh WHERE s BETWEEN '北京' AND '大连' ORDER BY s", "北京; 重庆"),
		asked("SELECT s FROM zh WHERE s LIKE '重庆%'", "重庆"))
}

func TestADividerIsNoSpace(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE p (s VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_czech_ci", "INSERT INTO p VALUES ('c h'), ('c  h'), ('xćh')",
		"CREATE TABLE c (s VARCHAR(9), FOREIGN KEY (s) REFERENCES p (s) ON DELETE CASCADE) COLLATE utf8mb4_czech_ci",
		"INSERT INTO c VALUES ('c h'), ('c  h'), ('xcH')",
	},
		asked("SELECT s FROM p WHERE s IN ('ćh', 'c h', 'xc h')", "c h"), asked("SELECT s FROM p ORDER BY s", "c  h; c h; xćh"),
		asked("SELECT COUNT(*) FROM p JOIN c USING (s)", "3"),
		asked("INSERT INTO c VALUES ('ćh')", "error 1452"), asked("INSERT INTO c VALUES ('xc h')", "error 1452"),
		compattest.Case{
			Setup: []string{"INSERT INTO p VALUES ('ćh'), ('xc h')", "DELETE FROM p WHERE s IN ('ćh', 'xc h')"},
			Query: "SELECT COUNT(*) FROM c", Want: "3",
		},
		compattest.Case{Setup: []string{"DELETE FROM p WHERE s = 'c h'"}, Query: "SELECT s FROM c ORDER BY s", Want: "c  h; xcH"})
}

func TestALookAlikeHidesNoParent(t *testing.T) {
	compattest.Run(t, []string{
		"CREATE TABLE p (s VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_unicode_ci", "INSERT INTO p VALUES ('e\u0301ss'), ('e ß')",
		"CREATE TABLE c (s VARCHAR(9), FOREIGN KEY (s) REFERENCES p (s)) COLLATE utf8mb4_unicode_ci", "INSERT INTO c VALUES ('e ß')",
	}, asked("SELECT s FROM c", "e ß"))
}

func TestLocateComparesTheWeightsFromEachCharacterOn(t *testing.T) {
	cases := []compattest.Case{
		asked("SELECT FIND_IN_SET('é', 'e' COLLATE utf8mb4_0900_ai_ci), FIND_IN_SET('é', 'e,x' COLLATE utf8mb4_0900_ai_ci)", "0,1"),
		asked("SELECT LOCATE('', 'é', 2), LOCATE('', 'é', 3), LOCATE('', ''), LOCATE('b', BINARY 'ébb', 4)", "2,0,1,4"),
	}
	for _, c := range []struct{ collation, sought, text, place string }{
		{"es_0900_ai_ci", "n", "año", "2"}, {"es_0900_ai_ci", "no", "año", "0"}, {"es_0900_ai_ci", "ñ", "anño", "3"},
		{"es_0900_as_cs", "n", "año", "0"}, {"es_0900_as_cs", "N", "año", "2"}, {"spanish_ci", "n", "año", "0"},
		{"cs_0900_ai_ci", "c", "č", "1"}, {"cs_0900_ai_ci", "h", "ach", "2"}, {"czech_ci", "h", "ach", "3"},
		{"da_0900_ai_ci", "a", "baab", "3"}, {"da_0900_ai_ci", "å", "baa", "2"}, {"hu_0900_ai_ci", "dz", "addzs", "2"},
		{"de_pb_0900_ai_ci", "ue", "Müller", "2"}, {"de_pb_0900_ai_ci", "e", "Müller", "5"},
		{"0900_ai_ci", "e", "æ", "0"}, {"0900_ai_ci", "b", "a\u0301\u0302b", "2"}, {"0900_as_cs", "a", "xá", "2"},
		{"ja_0900_as_cs", "ー", "コーヒー", "2"}, {"ja_0900_as_cs", "ー", "カード", "0"}, {"ja_0900_as_cs", "かー", "カード", "1"},
		{"ja_0900_as_cs", "ー", "カー" + strings.Repeat("ド", 40) + "。", "2"}, {"ja_0900_as_cs_ks", "か", "カか", "2"},
		{"zh_0900_as_cs", "重", "重庆重要", "3"}, {"zh_0900_as_cs", "重庆", "在重庆市", "2"},
	} {
		query := fmt.Sprintf("SELECT LOCATE('%[1]s', s), INSTR(s, '%[1]s'), POSITION('%[1]s' IN s), "+
			"GREATEST(LOCATE('%[1]s', CONCAT('é', s), 2) - 1, 0) FROM (SELECT '%s' COLLATE utf8mb4_%s AS s) t",
			c.sought, c.text, c.collation)
		cases = append(cases, asked(query, strings.Repeat(c.place+",", 3)+c.place))
	}
	compattest.Run(t, nil, cases...)
}
