package compat_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestAUniqueKeyOfSeveralLongPrefixesTakesRows(t *testing.T) {
	row := func(letter string) string {
		return fmt.Sprintf("INSERT INTO t VALUES (%s, %[1]s, %[1]s, %[1]s)", "REPEAT('"+letter+"', 180)")
	}
	compattest.Run(t, []string{
		"CREATE TABLE t (a TEXT, b TEXT, c TEXT, d TEXT, UNIQUE (a(191), b(191), c(191), d(191))) " +
			"COLLATE utf8mb4_0900_ai_ci",
		row("é"),
	},
		afterWrites("SELECT COUNT(*) FROM t", "2", row("f")),
		failingWrite(row("E"), "1062"),
	)
}

// Each letter is spelled in one to three bytes, so that equal texts are cut in different places.
func TestUniquePrefixesKeepOutJustTheEqualRows(t *testing.T) {
	spellings := map[byte][]string{'a': {"a", "á", "ạ"}, 'e': {"E", "é", "ẹ"}, ' ': {" "}}
	const prefix = 4
	for collation, pads := range map[string]bool{"utf8mb4_0900_ai_ci": false, "utf8mb4_unicode_ci": true} {
		random := rand.New(rand.NewPCG(1, 2))
		c := compattest.Ours(t).Fresh(t)
		c.Must(t, "CREATE TABLE t (id INT PRIMARY KEY, a TEXT, n INT, b TEXT, UNIQUE (a(4), n, b(4))) COLLATE "+collation)
		text := func() (spelled, key string) {
			letters := []string{"a", "aa", "aa  ", "ae a", "aaa", "aaa ", "aaaa", "aaae", "aaaea"}[random.IntN(9)]
			for i := range len(letters) {
				ways := spellings[letters[i]]
				spelled += ways[random.IntN(len(ways))]
			}
			if key = letters[:min(len(letters), prefix)]; pads {
				key = strings.TrimRight(key, " ")
			}
			return spelled, key
		}
		stored := map[[2]string]int{}
		for id := range 1500 {
			if id%100 == 0 { // so that entries are in the tree, and among the edits
				c.Must(t, "COMMIT", "BEGIN")
			}
			a, keyOfA := text()
			b, keyOfB := text()
			key, insert := [2]string{keyOfA, keyOfB}, fmt.Sprintf("INSERT INTO t VALUES (%d, '%s', 1, '%s')", id, a, b)
			answer := c.Ask(insert)
			if rival, isDuplicate := stored[key]; isDuplicate {
				require.Contains(t, answer, "1062", "%s under %s", insert, collation)
				if id%3 == 0 {
					c.Must(t, fmt.Sprint("DELETE FROM t WHERE id = ", rival))
					delete(stored, key)
				}
			} else if !strings.Contains(answer, "1235") { // which is for another row with the same bytes
				require.NotContains(t, answer, "error", "%s under %s", insert, collation)
				stored[key] = id
			}
		}
	}
}

// As in MySQL, only equal prefixes are duplicates. Equal texts with other prefixes get error 1235.
func TestAUniquePrefixKeepsOutEverySpellingOfItsPrefix(t *testing.T) {
	for _, collation := range []string{"utf8mb4_0900_ai_ci", "utf8mb4_unicode_ci", "utf8mb4_bin"} {
		for prefix := 2; prefix <= 5; prefix++ {
			random, c := rand.New(rand.NewPCG(uint64(prefix), 0)), compattest.Ours(t).Fresh(t)
			c.Must(t, fmt.Sprintf("CREATE TABLE t (s VARCHAR(20), UNIQUE (s(%d))) COLLATE %s", prefix, collation))
			for range 150 {
				text := ""
				for range 1 + random.IntN(4) {
					text += []string{"s", "ss", "ß", "e", "é", "e\u0301", " "}[random.IntN(7)]
				}
				rival := c.Ask(fmt.Sprintf("SELECT s FROM t WHERE LEFT(s, %d) = LEFT('%s', %[1]d)", prefix, text))
				answer := c.Ask("INSERT INTO t VALUES ('" + text + "')")
				require.Equal(t, rival != "", strings.Contains(answer, "1062"), "%+q beside %+q in %d characters of %s: %s",
					text, rival, prefix, collation, answer)
			}
			require.Empty(t, c.Ask("SELECT s FROM t GROUP BY s HAVING COUNT(*) > 1"), "%d of %s", prefix, collation)
		}
	}
}
