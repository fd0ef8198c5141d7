package compat_test

import (
	"flag"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var (
	firstNestedSeed = flag.Uint64("subquery-first-seed",
		0, "the first seed of the subqueries that are compared with MySQL")
	nestedSeeds  = flag.Uint64("subquery-seeds", 100, "how many seeds of subqueries to compare with MySQL")
	recordNested = flag.Bool("subquery-record", false,
		"write MySQL's answers to the subqueries under testdata again")
)

// nestedAnswers has a line for each seed, with a checksum of each answer that MySQL 9.6 gave, or "-" for an error.
const nestedAnswers = "testdata/subqueries.txt"

// answer sorts the rows, and undoes what the statement wrote.
func (c nestedCase) answer(t *testing.T, conn compattest.Conn, prepared bool) string {
	if c.result != "" {
		conn.Must(t, "BEGIN")
		defer conn.Must(t, "ROLLBACK", "DROP TABLE IF EXISTS made")
	}
	var answer string
	if prepared {
		answer = conn.AskPrepared(c.statement)
	} else {
		answer = conn.Ask(c.statement)
	}
	if strings.HasPrefix(answer, "error") {
		return answer
	}
	if c.result != "" {
		answer = conn.Ask(c.result)
	}
	return strings.Join(slices.Sorted(strings.SplitSeq(answer, "; ")), "; ")
}

func nestedChecksum(answer string) string {
	if strings.HasPrefix(answer, "error") {
		return "-"
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(answer)))
}

func TestSubqueriesAsRecordedFromMySQL(t *testing.T) {
	recorded, err := os.ReadFile(nestedAnswers)
	require.NoError(t, err)
	server, compared := compattest.Ours(t), 0
	for seed, line := range slices.Collect(strings.Lines(string(recorded))) {
		setup, cases := generateNested(uint64(seed))
		ours := server.Fresh(t)
		ours.Must(t, setup...)
		for i, want := range strings.Fields(line) {
			if want != "-" {
				got := cases[i].answer(t, ours, i%2 == 0)
				assert.Equal(t, want, nestedChecksum(got), "%q\n%s\n%s", setup, cases[i].statement, got)
				compared++
			}
		}
		ours.Close()
	}
	require.Greater(t, compared, 1000)
}

// plainMySQL turns off the rewrites under which MySQL itself answers some of these queries wrongly.
const plainMySQL = "SET optimizer_switch = 'semijoin=off,materialization=off,derived_merge=off," +
	"derived_condition_pushdown=off'"

// judged gives MySQL's answer, if it has the same one with and without those rewrites.
func (c nestedCase) judged(t *testing.T, judge compattest.Conn) (answer string, agreed bool) {
	judge.Must(t, "SET optimizer_switch = DEFAULT")
	answer = c.answer(t, judge, false)
	judge.Must(t, plainMySQL)
	return answer, !strings.HasPrefix(answer, "error") && c.answer(t, judge, false) == answer
}

func mysqlListens() bool {
	conn, err := net.Dial("tcp", os.Getenv("RELAYCHAIN_TEST_MYSQL"))
	return err == nil && conn.Close() == nil
}

func TestSubqueriesAgainstMySQL(t *testing.T) {
	judge := compattest.MySQL(t)
	if judge == nil {
		t.Skip("RELAYCHAIN_TEST_MYSQL is not set")
	}
	server, compared := compattest.Ours(t), 0
	var recording strings.Builder
	for seed := *firstNestedSeed; seed < *firstNestedSeed+*nestedSeeds; seed++ {
		setup, cases := generateNested(seed)
		var checksums []string
		// A seed is a test of its own, since some of these statements crash MySQL.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			require.Eventually(t, mysqlListens, time.Minute, 100*time.Millisecond, "MySQL was not started again")
			theirs, ours := judge.Fresh(t), server.Fresh(t)
			theirs.Must(t, setup...)
			ours.Must(t, setup...)
			for i, c := range cases {
				want, agreed := c.judged(t, theirs)
				if !agreed {
					checksums = append(checksums, "-")
					continue
				}
				checksums, compared = append(checksums, nestedChecksum(want)), compared+1
				if got := c.answer(t, ours, i%2 == 0); got != want {
					t.Errorf("seed %d: %s\nMySQL: %s\n ours: %s\nsetup: %s;", seed, c.statement, want, got,
						strings.Join(setup, "; "))
				}
			}
		})
		fmt.Fprintln(&recording, strings.Join(checksums, " "))
	}
	t.Logf("compared %d statements", compared)
	if *recordNested {
		require.Zero(t, *firstNestedSeed)
		require.NoError(t, os.WriteFile(nestedAnswers, []byte(recording.String()), 0o600))
	}
}
