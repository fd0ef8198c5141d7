package workload

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// burstWriters is how many clients write at once when many changes are needed quickly.
const burstWriters = 48

// padding is the text that goes with a token. It is long enough to spread a branch's rows over several chunks.
func padding(cell int, token checker.Token) string {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(cell, token))
	var text [300]byte
	_, _ = rand.NewChaCha8(seed).Read(text[:])
	return hex.EncodeToString(text[:])
}

// The rows can be found by two indexes as well, both of which every commit changes: twin is a copy of id, and label a
// text.
const createCells = `CREATE TABLE cells (id INT PRIMARY KEY, token BIGINT NOT NULL, padding VARCHAR(600) NOT NULL,
	twin INT NOT NULL, label VARCHAR(16) NOT NULL, KEY (twin, token), KEY (label))`

// label sorts as its cell does.
func label(cell int, token checker.Token) string { return fmt.Sprintf("%02d-%d", cell, token) }

// createDatabase fills in the header. It uses the first voter that is ready.
func (r *Run) createDatabase(ctx context.Context) error {
	err := errors.New("no node has the role primary")
	for _, voter := range r.voters() {
		if err = voter.http.Ready(ctx); err == nil {
			err = r.createDatabaseAt(ctx, voter)
			break
		}
	}
	if err != nil {
		return fmt.Errorf("create the database %s: %w", r.Database(), err)
	}
	return nil
}

func (r *Run) createDatabaseAt(ctx context.Context, voter *node) error {
	server, err := openSQL(voter.SQL, "", r.opts.Login)
	if err != nil {
		return err
	}
	defer func() { _ = server.Close() }()
	if _, err := server.ExecContext(ctx, "CREATE DATABASE "+r.Database()); err != nil {
		return err
	}
	var values []string
	for cell := range checker.Cells {
		values = append(values, fmt.Sprintf("(%d, 0, '%s', %[1]d, '%[3]s')", cell, padding(cell, 0), label(cell, 0)))
	}
	return voter.session(ctx, func(s *session) error {
		if err := s.exec(createCells); err != nil {
			return err
		}
		if err := s.exec("INSERT INTO cells VALUES " + strings.Join(values, ", ")); err != nil {
			return err
		}
		return s.scan("SELECT position, new_hash, incarnation FROM relaychain_log ORDER BY position DESC LIMIT 1",
			&r.header.Start, &r.header.Root, &r.header.RootIncarnation)
	})
}

// awaitDatabase gives the nodes time to learn of the database, since the clients name it when they connect. A node that
// takes longer shows in the record, by the reads that it refuses.
func (r *Run) awaitDatabase(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, n := range *r.nodes.Load() {
		_ = retry(ctx, func(int) error { return n.db.PingContext(ctx) })
	}
}

func (r *Run) createBranches(ctx context.Context) error {
	return r.burst(ctx, r.opts.Branches, func(i int) []checker.Write {
		return []checker.Write{{Op: checker.Create, Branch: branchName(i), Target: r.Root()}}
	})
}

// Burst makes about that many changes as fast as the primary takes them: short lives of branches, each ended by a
// tombstone.
func (r *Run) Burst(ctx context.Context, changes int) error {
	const changesInALife = 6
	return r.burst(ctx, changes/changesInALife, func(i int) []checker.Write {
		name, cell := fmt.Sprint("burst-", r.token.Add(1)), i%checker.Cells
		return []checker.Write{
			{Op: checker.Create, Branch: name, Target: r.Root()},
			{Op: checker.Commit, Branch: name, Cell: cell},
			{Op: checker.Reset, Branch: name, Target: r.Root()},
			{Op: checker.Commit, Branch: name, Cell: cell},
			{Op: checker.Rename, Branch: name, NewName: name + "-done"},
			{Op: checker.Delete, Branch: name + "-done"},
		}
	})
}

// burst runs count scripts, many at once. It sends each write until it is answered with more than "try again".
func (r *Run) burst(ctx context.Context, count int, script func(i int) []checker.Write) error {
	var next atomic.Int64
	writers, ctx := errgroup.WithContext(ctx)
	for range burstWriters {
		writers.Go(func() error {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				for _, w := range script(i) {
					err := retry(ctx, func(attempt int) error {
						got := r.writeAnywhere(ctx, i+attempt, w)
						if got.Outcome == checker.Refused || got.Outcome == checker.Unknown {
							return fmt.Errorf("%s %s: %s", w.Op, w.Branch, got.Error)
						}
						return nil
					})
					if err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	return writers.Wait()
}
