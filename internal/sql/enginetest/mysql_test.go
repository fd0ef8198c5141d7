package enginetest

import (
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var mysqlAddress = flag.String("mysql", "",
	"the address of a MySQL server to compare with, whose database relaychain_test is replaced")

// mysqlAnswers has a line for each seed, with a checksum of each answer that MySQL 9.6 gave.
const mysqlAnswers = "testdata/mysql.txt"

func (q groupingQuery) answer(db asker) []string {
	lines := answer(db, q.text, true)
	for i := range lines {
		if q.loose {
			lines[i] = strings.NewReplacer("á", "a", "ü", "u").Replace(strings.ToLower(lines[i]))
		}
	}
	if !q.ordered {
		slices.Sort(lines)
	}
	return lines
}

func checksum(lines []string) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", lines)))
}

func TestGroupingAsRecordedFromMySQL(t *testing.T) {
	ours, recorded := newAtlas(t), lines(t, mysqlAnswers)
	require.Greater(t, len(recorded), recordedSeeds)
	for seed, line := range recorded {
		statements, queries := generateGrouping(uint64(seed))
		must(t, ours, statements...)
		for i, want := range strings.Fields(line) {
			got := queries[i].answer(ours)
			assert.Equal(t, want, checksum(got), "%q\n%s\n%q", statements, queries[i].text, got)
		}
	}
}

func TestGroupingAgainstMySQL(t *testing.T) {
	if *mysqlAddress == "" {
		t.Skip("no -mysql was given")
	}
	theirs, ours := connect(t, *mysqlAddress), newAtlas(t)
	must(t, theirs, "DROP DATABASE IF EXISTS relaychain_test",
		"CREATE DATABASE relaychain_test COLLATE utf8mb4_0900_bin", "USE relaychain_test")
	var recording strings.Builder
	for seed := range *seeds {
		statements, queries := generateGrouping(seed)
		must(t, theirs, statements...)
		must(t, ours, statements...)
		var checksums []string
		for _, q := range queries {
			want, got := q.answer(theirs), q.answer(ours)
			checksums = append(checksums, checksum(want))
			if !slices.Equal(want, got) {
				t.Errorf("seed %d: %s\n%s\nMySQL: %q\n ours: %q", seed, statements[2], q.text, want, got)
			}
		}
		fmt.Fprintln(&recording, strings.Join(checksums, " "))
	}
	if *record {
		require.NoError(t, os.WriteFile(mysqlAnswers, []byte(recording.String()), 0o600))
	}
}

func TestWindowsThatMySQLRefuses(t *testing.T) {
	d := newAtlas(t)
	for query, want := range map[string]string{
		"SELECT SUM(DISTINCT 1) OVER ()": "cannot take DISTINCT", "SELECT SUM(*) OVER ()": "'*'",
	} {
		_, err := d.ask(query)
		assert.ErrorContains(t, err, want, query)
	}
}
