package compat_test

import (
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var (
	dateSeeds   = flag.Uint64("date-seeds", 40, "how many generated tables of dates and JSON to compare with MySQL")
	recordDates = flag.Bool("record-dates", false, "write MySQL's answers about dates and JSON to "+dateAnswers)
)

// dateAnswers has a line for each seed, with a checksum of each answer that MySQL 9.6 gave.
const dateAnswers = "testdata/dates.txt"

// dateChecksum takes all errors for one.
func dateChecksum(answer string) string {
	if strings.HasPrefix(answer, "error") {
		return "error"
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(answer)))
}

// answerDateStatements runs a seed's statements, either all as text or all prepared.
func answerDateStatements(t *testing.T, server *compattest.Server, seed uint64, prepared bool) (answers []string) {
	conn := server.Fresh(t)
	defer conn.Close()
	setup, statements := generateDateStatements(seed)
	conn.Must(t, setup...)
	for _, statement := range statements {
		if prepared {
			answers = append(answers, conn.AskPrepared(statement))
		} else {
			answers = append(answers, conn.Ask(statement))
		}
	}
	return answers
}

func TestDatesAndJSONAsRecordedFromMySQL(t *testing.T) {
	recording, err := os.ReadFile(dateAnswers)
	require.NoError(t, err)
	ours, lines := compattest.Ours(t), strings.Split(strings.TrimSpace(string(recording)), "\n")
	require.GreaterOrEqual(t, len(lines), 40)
	for seed, line := range lines {
		setup, statements := generateDateStatements(uint64(seed))
		for _, prepared := range []bool{false, true} {
			answers := answerDateStatements(t, ours, uint64(seed), prepared)
			for i, want := range strings.Fields(line) {
				require.Equal(t, want, dateChecksum(answers[i]), "%q\n%q\n%s", setup, statements[:i+1], answers[i])
			}
		}
	}
}

// TestDatesAndJSONAgainstMySQL needs a MySQL whose time zone tables are loaded.
func TestDatesAndJSONAgainstMySQL(t *testing.T) {
	ours, judge := compattest.Ours(t), compattest.MySQL(t)
	if judge == nil {
		t.Skip("RELAYCHAIN_TEST_MYSQL is not set")
	}
	var recording strings.Builder
	for seed := range *dateSeeds {
		_, statements := generateDateStatements(seed)
		want, checksums := answerDateStatements(t, judge, seed, false), []string{}
		for _, answer := range want {
			checksums = append(checksums, dateChecksum(answer))
		}
		fmt.Fprintln(&recording, strings.Join(checksums, " "))
		for _, prepared := range []bool{false, true} {
			got := answerDateStatements(t, ours, seed, prepared)
			for i := range got {
				if checksums[i] != dateChecksum(got[i]) {
					t.Errorf(
						"seed %d (prepared: %t): %s\nMySQL: %q\n ours: %q",
						seed,
						prepared,
						statements[i],
						want[i],
						got[i],
					)
					if !strings.HasPrefix(statements[i], "SELECT") {
						break // since the tables may differ from here on
					}
				}
			}
		}
	}
	if *recordDates {
		assert.NoError(t, os.WriteFile(dateAnswers, []byte(recording.String()), 0o600))
	}
}
