package engine

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/stretchr/testify/require"
)

// BenchmarkKeptPlans is the best that a cache of the engine's plans could do. It keeps a plan for each exact text on one
// commit, so it pays nothing to find a shape, or to put other literals and another branch into a plan.
func BenchmarkKeptPlans(b *testing.B) {
	s := sessionWithPlaces(b)
	runPlanned(b, s, "BEGIN") // a plan holds the tables of its transaction
	for _, q := range commonQueries {
		texts, plans := q.texts()[:100], make(map[string]sql.Node)
		run := func(b *testing.B, text string) {
			require.NoError(b, s.inTransaction(b.Context(), Statement{Text: text}, func(ctx *sql.Context) error {
				analyzer := s.engine.gms.Analyzer
				if plans[text] == nil {
					statement, _, err := s.Parse(text, false)
					require.NoError(b, err)
					node, flags, err := planbuilder.New(ctx, analyzer.Catalog, nil).BindOnly(statement.AST, text, nil)
					require.NoError(b, err)
					plans[text], err = analyzer.Analyze(ctx, node, nil, flags)
					require.NoError(b, err)
				}
				rows, err := analyzer.ExecBuilder.Build(ctx, plans[text], nil)
				require.NoError(b, err)
				result, err := s.encode(ctx, plans[text].Schema(ctx), rows, nil)
				require.NoError(b, err)
				if len(result.Rows) == 0 {
					b.Fatal("no rows: ", text)
				}
				return rows.Close(ctx)
			}))
		}
		b.Run(q.name, func(b *testing.B) {
			for _, text := range texts {
				run(b, text)
			}
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				run(b, texts[i%len(texts)])
			}
		})
	}
}
