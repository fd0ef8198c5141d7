package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTheTimesOfHistoryAreInTheSessionsZone(t *testing.T) {
	c := compattest.Ours(t).Fresh(t)
	c.Must(t, timetable...)
	for table, column := range map[string]string{
		"dolt_branches": "latest_commit_date", "dolt_log": "date", "relaychain_log": "time", "dolt_diff": "date",
		"dolt_diff_t": "to_commit_date", "dolt_history_t": "commit_date", "dolt_blame_t": "commit_date",
		"dolt_log('main')": "author_date", "dolt_log()": "date", "dolt_diff('HEAD~', 'HEAD', 't')": "to_commit_date",
	} {
		latest := "(SELECT MAX(" + column + ") FROM " + table + ")"
		c.Must(t, "SET time_zone = '+00:00'", "SET @utc = CONCAT("+latest+")", "SET time_zone = '+02:00'")
		assert.Equal(t, "2", c.Ask("SELECT ROUND(TIMESTAMPDIFF(SECOND, @utc, "+latest+") / 3600)"), table)
	}
}
