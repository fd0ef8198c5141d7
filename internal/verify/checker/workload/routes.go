package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// routeCount is small, so that one client often adds a stop to a route while another deletes that route.
const routeCount = 2

// editRoute adds a stop or deletes a route, in a transaction that stays open for a moment. The two write different
// rows, so only the foreign key keeps both from committing.
func (b *bank) editRoute(ctx context.Context, writer *node, random *rand.Rand) {
	route, think := random.IntN(routeCount), time.Duration(random.IntN(100))*time.Millisecond
	edits := []string{b.sql("DELETE FROM @routes WHERE id = %d", route)}
	if random.IntN(3) > 0 {
		edits = []string{
			b.sql("INSERT IGNORE INTO @routes VALUES (%d)", route),
			b.sql("INSERT INTO @stops VALUES (%d, %d)", b.run.token.Add(1), route),
		}
	}
	_, _, _ = writer.send(ctx, callTimeout, func(s *session) error {
		if _, err := s.begin(); err != nil {
			return err
		}
		if err := s.execAll(edits...); err != nil {
			return err
		}
		sleep(ctx, think)
		return s.exec("COMMIT")
	})
}

func (b *bank) checkRoutes(ctx context.Context, n *node) error {
	return b.run.inspect(ctx, n, b.inspection("routes", checker.ForeignKeys, b.opened), func(s *session) error {
		var orphans int
		query := b.sql("SELECT COUNT(*) FROM @stops WHERE route NOT IN (SELECT id FROM @routes)")
		if err := s.scan(query, &orphans); err != nil {
			return err
		}
		return wrongUnless(orphans == 0, "%d stops have no route", orphans)
	})
}
