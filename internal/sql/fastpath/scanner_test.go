package fastpath

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

// FuzzShapeParsesLikeItsStatement puts the literals back into the tree of a matched shape, and expects the tree that
// the parser makes of the statement itself.
func FuzzShapeParsesLikeItsStatement(f *testing.F) {
	for _, seed := range []string{
		"SELECT * FROM `db/bot/x`.t WHERE id = 5",
		"select a,`b c` x FROM t AS OF 'v1' WHERE a='x;?' AND b BETWEEN -1 AND 20 ORDER BY b DESC LIMIT 3;",
		"SET @@relaychain_min_position=12; SELECT 1", "SELECT hashof('a'), relaychain_position()",
		"/* a */ SELECT /**/ a->>'$.b' FROM t # c\nWHERE a IN (1, 'b' ,3,4) AND b->'$' IN(5,6,7) -- d",
		"SELECT a FROM t WHERE a = x'00' AND b = 1e3",
		"UPDATE `db/x`.t SET a = 'b', c=-4 WHERE id = 5",
		"SELECT DISTINCT a.x FROM `db/x`.t a JOIN `db/x`.u b ON a.id = b.id WHERE a.y != -0.50 AND b.z IN (1, 2)",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var s Scanner
		if _, matched := new(Shapes).Match(&s, text, nil); !matched {
			return
		}
		shape, err := sqlparser.Parse(string(s.shape))
		require.NoError(t, err)
		var replacements []string
		for i := len(s.literals); i > 0; i-- {
			var values []string
			for _, l := range append(s.literals[i-1:i:i], s.literals[i-1].more...) {
				if !l.number {
					l.text = sqlparser.String(sqlparser.NewStrVal([]byte(l.text)))
				}
				values = append(values, l.text)
			}
			replacements = append(replacements, fmt.Sprint(":v", i), strings.Join(values, ", "))
		}
		replacements = append(replacements, "`"+anyRevision+"`", "`"+s.revision+"`")
		if strings.Contains(text, ":v") {
			t.Skip("the replacement would be ambiguous")
		}
		statement, err := sqlparser.Parse(s.first)
		require.NoError(t, err)
		if query, ok := statement.(*sqlparser.Select); ok {
			query.Comments, shape.(*sqlparser.Select).Comments = nil, nil
		} else {
			statement.(*sqlparser.Set).Comments, shape.(*sqlparser.Set).Comments = nil, nil
		}
		rebuilt := strings.NewReplacer(replacements...).Replace(sqlparser.String(shape))
		require.Equal(t, sqlparser.String(statement), rebuilt)
	})
}
