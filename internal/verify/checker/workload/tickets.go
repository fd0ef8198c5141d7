package workload

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// sideBranch shares the bank's AUTO_INCREMENT counter with the main branch.
const sideBranch = "side"

// tickets is what the clients know of the rows whose keys the server generated.
type tickets struct {
	mu *sync.Mutex
	// owners has the token that each key was generated for, also in transactions that were rolled back.
	owners map[int64]checker.Token
	// outcomes has the answer to the insert of each token.
	outcomes map[checker.Token]checker.Outcome
}

func newTickets() tickets {
	return tickets{new(sync.Mutex), map[int64]checker.Token{}, map[checker.Token]checker.Outcome{}}
}

// claim fails if the key has been seen with another token. The caller holds mu.
func (t tickets) claim(key int64, token checker.Token) error {
	if owner, taken := t.owners[key]; taken && owner != token {
		return fmt.Errorf("%w: key %d was generated for tokens %d and %d", errWrong, key, owner, token)
	}
	t.owners[key] = token
	return nil
}

// issue inserts a row on either branch, and now and then rolls it back.
func (b *bank) issue(ctx context.Context, writer *node, random *rand.Rand) {
	token, branch := checker.Token(b.run.token.Add(1)), []string{mainBranch, sideBranch}[random.IntN(2)]
	rolledBack := random.IntN(5) == 0
	var key int64
	outcome, _, err := writer.send(ctx, callTimeout, func(s *session) error {
		if rolledBack {
			if _, err := s.begin(); err != nil {
				return err
			}
		}
		result, err := s.conn.ExecContext(s.ctx,
			"INSERT INTO "+b.at(branch)+".tickets (token) VALUES (?)", int64(token))
		if err == nil {
			key, err = result.LastInsertId()
		}
		return err
	})
	b.tickets.mu.Lock()
	defer b.tickets.mu.Unlock()
	if !rolledBack {
		b.tickets.outcomes[token] = outcome
	}
	if what := b.inspection("new key", checker.AutoIncrement, checker.Read{}); outcome == checker.OK {
		b.run.note(writer, what, b.tickets.claim(key, token))
	} else if errorCode(err) == codeDuplicate {
		b.run.note(writer, what, err)
	}
}

// checkTickets needs the tellers to have stopped. Each confirmed row must be there once, and no refused one.
func (b *bank) checkTickets(ctx context.Context, n *node) error {
	what := b.inspection("all keys", checker.AutoIncrement, checker.Read{Latest: true})
	return b.run.inspect(ctx, n, what, func(s *session) error {
		keys := map[checker.Token][]int64{}
		err := s.query(func(rows *sql.Rows) error {
			var key int64
			var token checker.Token
			err := rows.Scan(&key, &token)
			keys[token] = append(keys[token], key)
			return err
		}, b.sql("SELECT id, token FROM @tickets UNION ALL SELECT id, token FROM %s.tickets", b.at(sideBranch)))
		if err != nil {
			return err
		}
		return b.tickets.compare(keys)
	})
}

func (t tickets) compare(keys map[checker.Token][]int64) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for token, outcome := range t.outcomes {
		if outcome == checker.OK && keys[token] == nil {
			return fmt.Errorf("%w: the confirmed row of token %d is lost", errWrong, token)
		}
	}
	for token, found := range keys {
		if outcome := t.outcomes[token]; len(found) > 1 || outcome != checker.OK && outcome != checker.Unknown {
			return fmt.Errorf("%w: token %d has the keys %v, and its outcome was %q", errWrong, token, found, outcome)
		}
		if err := t.claim(found[0], token); err != nil {
			return err
		}
	}
	return nil
}
