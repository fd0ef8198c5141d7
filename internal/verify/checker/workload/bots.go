package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// claimTile has several bots insert a row for one tile at once, each unless there is one. The rows' keys differ, so
// only what each statement read keeps a second from landing.
func (b *bank) claimTile(ctx context.Context, random *rand.Rand) {
	const bots = 4
	tile := b.run.token.Add(1)
	var winners, answers atomic.Int64
	var claiming sync.WaitGroup
	for range bots {
		writer, claim := b.run.pickWriter(random), b.sql("INSERT INTO @claims SELECT %d, %d FROM DUAL "+
			"WHERE NOT EXISTS (SELECT 1 FROM @claims WHERE tile = %[2]d)", b.run.token.Add(1), tile)
		claiming.Go(func() {
			_, _, _ = writer.send(ctx, callTimeout, func(s *session) error {
				result, err := s.conn.ExecContext(s.ctx, claim)
				if err == nil {
					rows, _ := result.RowsAffected() // the driver always knows
					winners.Add(rows)
					answers.Add(1)
				}
				return err
			})
		})
	}
	claiming.Wait()
	b.run.Note("the primary group", "claim", checker.Claims,
		wrongUnless(winners.Load() == 1 || winners.Load() == 0 && answers.Load() < bots,
			"%d of %d bots were told that tile %d is theirs", winners.Load(), answers.Load(), tile))
}

// checkClaims also sees the claims that got no answer.
func (b *bank) checkClaims(ctx context.Context, n *node) error {
	what := b.inspection("all claims", checker.Claims, checker.Read{Latest: true})
	return b.run.inspect(ctx, n, what, func(s *session) error {
		var claims, tiles int
		if err := s.scan(b.sql("SELECT COUNT(*), COUNT(DISTINCT tile) FROM @claims"), &claims, &tiles); err != nil {
			return err
		}
		return wrongUnless(claims == tiles, "%d tiles have %d claims", tiles, claims)
	})
}

// sendTwice repeats a write on another session, as a client does that has lost an answer. The second changes nothing,
// and its position must still make any node show the write. The value only rises, whenever a write lands.
func (b *bank) sendTwice(ctx context.Context, random *rand.Rand) {
	want := b.run.token.Add(1)
	raise := statement(b.sql("UPDATE @retries SET n = GREATEST(n, %d) WHERE id = 0", want))
	_, first, err := b.run.pickWriter(random).send(ctx, callTimeout, raise)
	if err != nil {
		return
	}
	writer := b.run.pickWriter(random)
	var second checker.Position
	_, _, err = writer.send(ctx, callTimeout, func(s *session) (err error) {
		if err = raise(s); err == nil {
			second, err = s.position(lastWrite)
		}
		return err
	})
	if err != nil {
		return
	}
	what := b.inspection("retry", checker.Retries, checker.Read{MinPosition: max(second, b.opened.MinPosition)})
	b.run.note(writer, what, wrongUnless(second >= first, "the write is at %d, and its retry gave %d", first, second))
	_ = b.run.inspect(ctx, b.run.pickNode(random), what, func(s *session) error {
		var got uint32
		if err := s.scan(b.sql("SELECT n FROM @retries WHERE id = 0"), &got); err != nil {
			return err
		}
		return wrongUnless(got >= want, "the retry of %d gave position %d, which shows %d", want, second, got)
	})
}
