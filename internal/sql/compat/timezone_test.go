package compat_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// inZone gives statements that follow a change of the session's zone.
func inZone(zone string, statements ...string) []string {
	return append([]string{"SET time_zone = '" + zone + "'"}, statements...)
}

func TestATimestampIsAnInstant(t *testing.T) {
	const utc = "SET time_zone = '+00:00'"
	compattest.Corrects(t, []string{
		utc, "CREATE TABLE t (id INT PRIMARY KEY, ts TIMESTAMP NULL, dt DATETIME, n INT, KEY (ts))",
		"INSERT INTO t VALUES (1, '2024-03-01 00:00:00', '2024-03-01 00:00:00', 0)",
	}, []compattest.Case{
		{
			Setup: inZone("+07:00"),
			Query: "SELECT ts, dt FROM t WHERE id = 1",
			Want:  "2024-03-01 07:00:00,2024-03-01 00:00:00",
		},
		{Setup: inZone("+07:00"), Query: "SELECT MAX(ts) FROM t WHERE id > 0", Want: "2024-03-01 07:00:00"},
		{
			Setup: inZone("-01:00"),
			Query: "SELECT id FROM t WHERE ts = ?",
			Args:  []any{"2024-02-29 23:00:00"},
			Want:  "1",
		},
		{
			Setup: inZone("-01:00"),
			Query: "SELECT id FROM t WHERE ts BETWEEN '1900-01-01' AND '2024-02-29 23:30'",
			Want:  "1",
		},
		{Setup: inZone("europe/paris"), Query: "SELECT UNIX_TIMESTAMP(ts), HOUR(ts) FROM t", Want: "1709251200,1"},
		{
			Setup: inZone(
				"+07:00",
				"INSERT INTO t (id, ts) VALUES (2, '2024-03-01 07:00:00')",
				"UPDATE t SET n = 1",
				utc,
			),
			Query: "SELECT ts FROM t ORDER BY id", Want: "2024-03-01 00:00:00; 2024-03-01 00:00:00",
		},
		{
			Setup: inZone("+07:00", "UPDATE t SET ts = '2024-03-01 12:00:00+02:00'", utc),
			Query: "SELECT ts FROM t", Want: "2024-03-01 10:00:00",
		},
		{
			Setup: inZone("+07:00", "ALTER TABLE t MODIFY ts DATETIME, MODIFY dt TIMESTAMP NULL", utc),
			Query: "SELECT ts, dt FROM t", Want: "2024-03-01 07:00:00,2024-02-29 17:00:00",
		},
		{
			Setup: inZone("+07:00", "CREATE TABLE u AS SELECT ts FROM t", utc),
			Query: "SELECT ts FROM u", Want: "2024-03-01 00:00:00",
		},
		{
			Setup: inZone("+09:00", "ALTER TABLE t ADD made TIMESTAMP DEFAULT CURRENT_TIMESTAMP",
				"ALTER TABLE t ADD seen TIMESTAMP(3) NULL ON UPDATE CURRENT_TIMESTAMP(3)",
				"INSERT INTO t (id) VALUES (2)", "SET time_zone = 'America/New_York'", "UPDATE t SET n = 5", utc),
			Query: "SELECT TIMESTAMPDIFF(MINUTE, made, NOW()), TIMESTAMPDIFF(MINUTE, seen, NOW()) FROM t",
			Want:  "0,0; 0,0",
		},
		{
			Setup: inZone("+02:00", "CREATE TABLE u (id INT, ts TIMESTAMP DEFAULT '2020-01-01 02:00:00')",
				"SET time_zone = '+09:00'", "INSERT INTO u (id) VALUES (1)", "INSERT INTO u VALUES (2, DEFAULT)", utc),
			Query: "SELECT ts FROM u", Want: "2020-01-01 00:00:00; 2020-01-01 00:00:00",
		},
		{
			Setup: []string{
				"UPDATE t SET ts = '1970-01-01 00:00:01'",
				"SET time_zone = '-05:00'",
				"UPDATE t SET n = 2",
			},
			Query: "SELECT ts, UNIX_TIMESTAMP(ts) FROM t", Want: "1969-12-31 19:00:01,1",
		},
		{Setup: inZone("+07:00"), Query: "UPDATE t SET ts = '1970-01-01 03:00:00'", Want: "error"},
		{Setup: inZone("Europe/Paris"), Query: "UPDATE t SET ts = '2024-03-31 02:30:00'", Want: "error"},
		{Query: "SET time_zone = 'Atlantis/Harbour'", Want: "error: 1298"},
		{Query: "SET time_zone = '+14:01'", Want: "error: 1298"},
		{
			Setup: inZone("+05:30"),
			Query: "SELECT TIMESTAMPDIFF(MINUTE, UTC_TIMESTAMP(), NOW()), LENGTH(NOW(3))",
			Want:  "330,23",
		},
		{Query: "SELECT CONVERT_TZ('2024-07-01 12:00:00', 'UTC', 'Europe/Paris')", Want: "2024-07-01 14:00:00"},
	}...)
}

// In Paris, both of these instants were shown as half past two.
func TestTheRepeatedHourKeepsItsInstants(t *testing.T) {
	const instants, both = "SELECT UNIX_TIMESTAMP(ts) FROM t ORDER BY ts", "1729989000; 1729991400; 1729992600"
	compattest.Corrects(t, []string{
		"SET time_zone = '+00:00'", "CREATE TABLE t (ts TIMESTAMP PRIMARY KEY, n INT, twin TIMESTAMP NULL)",
		"INSERT INTO t (ts, n) VALUES ('2024-10-27 00:30:00', 1), ('2024-10-27 01:10:00', 2), ('2024-10-27 " +
			"01:30:00', 3)",
		"UPDATE t SET twin = ts", "SET time_zone = 'Europe/Paris'",
	}, []compattest.Case{
		{
			Query: "SELECT n, twin FROM t ORDER BY twin",
			Want:  "1,2024-10-27 02:30:00; 2,2024-10-27 02:10:00; 3,2024-10-27 02:30:00",
		},
		{Setup: []string{"UPDATE t SET n = n + 1"}, Query: instants, Want: both},
		{
			Setup: []string{"CREATE INDEX c ON t (twin)", "DELETE FROM t WHERE n = 3"},
			Query: instants,
			Want:  "1729989000; 1729991400",
		},
		{Setup: []string{"ALTER TABLE t DROP COLUMN n"}, Query: instants, Want: both},
		{Setup: []string{"ALTER TABLE t ADD m INT DEFAULT 1 FIRST"}, Query: instants, Want: both},
		{Query: "SELECT n FROM t WHERE ts > '2024-10-27' AND ts < '2024-10-28' ORDER BY n", Want: "1; 2; 3"},
		{Query: "CREATE TABLE u AS SELECT * FROM t", Want: "error: comes twice", Refused: true},
	}...)
}

func TestTheDefaultZoneIsUTC(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	for _, setting := range []string{"SET @nothing = 1", "SET time_zone = 'SYSTEM'", "SET time_zone = DEFAULT"} {
		conn.Must(t, setting)
		assert.Equal(
			t,
			"+00:00,UTC,1970-01-01 00:00:01",
			conn.Ask("SELECT @@time_zone, @@system_time_zone, FROM_UNIXTIME(1)"),
		)
	}
}

func TestTheLatestTimestampIsTheLatestInstant(t *testing.T) {
	compattest.Run(t, append(inZone("+00:00", "CREATE TABLE t (id INT PRIMARY KEY, seen TIMESTAMP NULL, KEY (seen))",
		"INSERT INTO t VALUES (1, '2024-10-27 00:45:00'), (2, '2024-10-27 01:15:00')"), inZone("Europe/Paris")...),
		asked("SELECT MINUTE(MAX(seen)), MINUTE(MIN(seen)) FROM t", "15,45"))
}

// The keys of the index are computed in UTC. MySQL searches such an index, and misses the row.
func TestAnIndexOnTheDayOfATimestampHidesNoRow(t *testing.T) {
	conn := compattest.Ours(t).Fresh(t)
	conn.Must(t, inZone("+00:00",
		"CREATE TABLE t (id INT PRIMARY KEY, ts TIMESTAMP NULL, day DATE AS (DATE(ts)), KEY (day), KEY ((HOUR(ts))))",
		"INSERT INTO t (id, ts) VALUES (1, '2024-03-01 23:00:00')", "SET time_zone = '+07:00'")...)
	for _, rest := range []string{"WHERE DATE(ts) = '2024-03-02'", "WHERE HOUR(ts) = 6", "JOIN t u ON u.day = t.day"} {
		assert.Equal(t, "1", conn.Ask("SELECT t.id FROM t "+rest), rest)
	}
}
