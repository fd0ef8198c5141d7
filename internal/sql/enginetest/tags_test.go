package enginetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

// Dolt cuts a long document into chunks, and edits those in place.
func TestTagsAreFoundInDocumentsThatDoltWrote(t *testing.T) {
	for name, generation := range generations {
		t.Run(name, func(t *testing.T) {
			dolt := serveDolt(t, dolttest.NewDolt(t).With(generation))
			must(t, dolt, "CREATE DATABASE atlas", "USE atlas", "CREATE TABLE t (id INT PRIMARY KEY, tags JSON)",
				`INSERT INTO t VALUES (1, '{"zz": "<a&b>", "k<": "\\u2028", "n": 1.0, "list": [1, {"k": "é\\n"}]}'), (2, '"x"'),
				(3, CONCAT('{"list": [', REPEAT('{"k": "}\\"]"}, ', 9000), '{"k": "last"}], "zz": "<a&b>"}')), (4, NULL)`,
				"INSERT INTO t SELECT id + 4, JSON_SET(tags, '$.a', 'new', '$.zz', 2.5, '$.list[1].k', 'edited') FROM t")
			ours := load(t, push(t, dolt))
			for _, query := range []string{
				`SELECT id, tags->>'$.zz', tags->'$."k<"', tags->>'$.n', tags->>'$.list[1].k', tags->'$.list[last]' FROM %s`,
				"SELECT id FROM %s WHERE tags->>'$.zz' = '<a&b>'", "SELECT SUM(id) FROM %s WHERE tags->'$.a' = 'new'",
			} {
				want := answer(ours, fmt.Sprintf(query, "(SELECT id, CAST(CONCAT(tags) AS JSON) tags FROM t LIMIT 9) t"), false)
				require.Equal(t, want, answer(ours, fmt.Sprintf(query, "t"), false), query)
			}
			require.Equal(t, []string{"1", "3"}, answer(ours, "SELECT id FROM t WHERE tags->>'$.zz' = '<a&b>'", false))
			require.Equal(t, []string{"12"}, answer(ours, "SELECT SUM(id) FROM t WHERE tags->>'$.list[1].k' = 'edited'", false))
		})
	}
}
