package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

var events = []string{
	"CREATE TABLE events (id INT PRIMARY KEY, j JSON, d DATE, t TIME, KEY (d))",
	`INSERT INTO events VALUES (1, JSON_OBJECT('day', DATE '2024-03-01'), '2025-01-01', '10:00'),
		(2, '{"day": "2024-03-01"}', '2024-03-01', '10:00')`,
}

func TestADocumentIsNotComparedWithADate(t *testing.T) {
	var cases []compattest.Case
	refuse := func(query string) {
		cases = append(cases, compattest.Case{Query: query, Want: "error: ->>", Refused: true})
	}
	for _, condition := range []string{
		"j->'$.day' > CURDATE()", "NOW() <= j->'$.day'", "j->'$.day' = d", "j->'$.day' <=> d", "j->'$.day' <> d",
		"j->'$.day' > t", "JSON_EXTRACT(j, '$.day') > DATE '2025-01-01'", "j->'$.day' > NOW() - INTERVAL 1 DAY",
		"j->'$.day' BETWEEN DATE '2024-01-01' AND d", "d NOT BETWEEN j->'$.day' AND '2030-01-01'",
		"j->'$.day' IN (DATE '2024-03-01', DATE '2024-03-02')", "d NOT IN (j->'$.day', '2020-01-01')",
		"CASE j->'$.day' WHEN d THEN 1 END", "CASE d WHEN j->'$.day' THEN 1 END", "NULLIF(j->'$.day', d) IS NULL",
		"(id, j->'$.day') > (id, d)", "(id, j->'$.day') IN ((1, DATE '2024-03-01'), (2, DATE '2024-03-01'))",
		"d IN (SELECT j->'$.day' FROM (SELECT j FROM events) e)", "d > ALL (SELECT j->'$.day' FROM (SELECT j FROM events) e)",
		"j->'$.day' NOT IN (SELECT d FROM (SELECT d FROM events) e)", "j->'$.day' > (SELECT CURDATE())",
	} {
		refuse("SELECT id FROM events WHERE " + condition)
		refuse("SELECT " + condition + " FROM events")
		refuse("DELETE FROM events WHERE " + condition)
		refuse("UPDATE events SET t = NULL WHERE " + condition)
	}
	refuse("SELECT a.id FROM events a JOIN events b ON a.j->'$.day' = b.d")
	refuse("SELECT id FROM (SELECT id, j->'$.day' AS d FROM events) a JOIN events b USING (d, id)")
	refuse("SELECT j->'$.day' AS day FROM events HAVING day > CURDATE()")
	refuse("INSERT INTO events (id) VALUES (1) ON DUPLICATE KEY UPDATE t = IF(j->'$.day' > d, NULL, t)")
	refuse("ALTER TABLE events ADD CHECK (j->'$.day' > d)")
	compattest.Run(t, events, cases...)
}

func TestTheTextOfADocumentIsComparedWithADate(t *testing.T) {
	compattest.Run(t, events,
		asked("SELECT j->>'$.day' < d, CAST(j->'$.day' AS DATE) = d, JSON_VALUE(j, '$.day') < d FROM events", "1,0,1; 0,1,0"),
		asked("SELECT j->'$.never' > d FROM events", "NULL; NULL"),
		afterWrite("DELETE FROM events WHERE j->>'$.day' > CURDATE()", "SELECT COUNT(*) FROM events", "2"))
}
