package enginetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A check makes every row of a load go through the engine, so the table with one is the standard for the one without.
func TestLoadShortcutAgreesWithTheEngine(t *testing.T) {
	var text strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&text, "%d\t%d\tname %d\t%d.255\t2026-03-01 12:00:00.7\t{\"b\": 1, \"a\": %d}\tpoi\n", i*7%2500,
			i%2800, i, i, i)
	}
	file, broken := filepath.Join(t.TempDir(), "rows"), filepath.Join(t.TempDir(), "broken")
	require.NoError(t, os.WriteFile(file, []byte(text.String()), 0o600))
	require.NoError(t, os.WriteFile(broken, []byte(text.String()+"too few fields\n"), 0o600))
	const columns = `u INT UNIQUE, name VARCHAR(20), fee DECIMAL(8, 2), at DATETIME, tags JSON,
		kind ENUM('road', 'poi'),
		lanes INT NOT NULL DEFAULT 2, note TEXT, sign CHAR(4) DEFAULT 'stop'`
	const loud = ", loud VARCHAR(20) AS (UPPER(name)) STORED"
	for _, key := range []string{
		"id INT PRIMARY KEY", "id INT", "id INT, serial INT PRIMARY KEY AUTO_INCREMENT",
		"id INT PRIMARY KEY, since DATE DEFAULT '2020-02-02'", "id INT PRIMARY KEY, twice INT AS (2 * id) STORED",
		"id INT PRIMARY KEY" + loud, "id INT" + loud, "id INT, serial INT PRIMARY KEY AUTO_INCREMENT" + loud,
	} {
		var results [][]string
		for _, check := range []string{"", ", CHECK (lanes > 0)"} {
			d := newAtlas(t)
			load := func(path string) string {
				return fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' INTO TABLE t (id, u, name, fee, at, tags, kind)", path)
			}
			must(t, d, fmt.Sprintf("CREATE TABLE t (%s, %s%s)", key, columns, check), "START TRANSACTION")
			_, err := d.ask(load(broken))
			require.ErrorContains(t, err, "line 3001")
			require.Equal(t, []string{"0"}, answer(d, "SELECT COUNT(*) FROM t", true))
			must(t, d, load(file))
			counts := answer(d, "SELECT ROW_COUNT(), LAST_INSERT_ID()", true)
			results = append(results, append(counts, answer(d, "SELECT * FROM t WHERE u >= 0", true)...))
		}
		require.Greater(t, len(results[0]), 2000)
		require.Equal(t, results[1], results[0], key)
	}
}

func TestLoadRefusesWhatTheCharacterSetLacks(t *testing.T) {
	file := filepath.Join(t.TempDir(), "rows")
	require.NoError(t, os.WriteFile(file, []byte("1\tOslo\n2\tBern\n3\t京都\n"), 0o600))
	for _, key := range []string{"id INT PRIMARY KEY", "id INT PRIMARY KEY AUTO_INCREMENT"} {
		d := newAtlas(t)
		must(t, d, "CREATE TABLE t ("+key+", name VARCHAR(20) CHARACTER SET latin1)")
		_, err := d.ask("LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE t")
		require.ErrorContains(t, err, "latin1", key)
		require.Equal(t, []string{"0"}, answer(d, "SELECT COUNT(*) FROM t", true))
	}
}
