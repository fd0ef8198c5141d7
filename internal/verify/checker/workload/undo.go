package workload

import (
	"context"
	secret "crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// smallMistake is the branches that the frequent mistakes delete.
const smallMistake = 8

// folder is a set of branches with one prefix, which one client deletes by mistake and has put back. A write without an
// answer may land at any later time, so the client then gives the folder up for a new one.
type folder struct {
	run              *Run
	database, prefix string
	// heads has the right commit of each branch. Other names in the folder are of creations that got no answer.
	heads map[string]string
}

// startMistakes has one client make small mistakes often, and another big ones seldom.
func (r *Run) startMistakes(ctx context.Context) error {
	database := r.Database() + "_undone"
	_, err := r.prepare(ctx, database, "CREATE TABLE cells (n INT PRIMARY KEY)")
	if err != nil {
		return err
	}
	// What an undo costs may also depend on the branches that it leaves alone.
	if _, err := r.newFolder(ctx, database, 3*r.opts.Undone); err != nil {
		return err
	}
	for i, size := range []int{smallMistake, r.opts.Undone} {
		f, err := r.newFolder(ctx, database, size)
		if err != nil {
			return err
		}
		random, rest := r.random(-30-i), time.Duration(size*len(*r.nodes.Load()))*100*time.Microsecond
		r.keep(time.Second, func(ctx context.Context) {
			if f == nil {
				f, _ = r.newFolder(ctx, database, size)
			} else if f.deleteAndUndo(ctx, random) != nil { // what was wrong is in the record
				_, _, _ = r.pickWriter(random).send(ctx, callTimeout, f.deleteAll)
				f = nil
			}
			sleep(ctx, rest)
		})
	}
	return nil
}

func (r *Run) newFolder(ctx context.Context, database string, size int) (*folder, error) {
	// Folders share no prefix, so a search among the names of an emptied one meets nothing but tombstones.
	f := &folder{run: r, database: database, prefix: strings.ToLower(secret.Text()[:8]) + "/"}
	var root string
	err := retry(ctx, func(attempt int) error {
		return r.voterInTurn(attempt).session(ctx, func(s *session) error {
			return s.scan("SELECT hash FROM "+database+".dolt_branches WHERE name = 'main'", &root)
		})
	})
	if err != nil {
		return nil, err
	}
	names := make([]string, size)
	var creating errgroup.Group
	creating.SetLimit(burstWriters)
	for i := range names {
		creating.Go(func() error {
			return retry(ctx, func(attempt int) error {
				names[i] = fmt.Sprint(f.prefix, i, "-", attempt)
				_, _, err := r.voterInTurn(i+attempt).send(ctx, callTimeout,
					statement(fmt.Sprintf("CALL %s.dolt_branch('%s', 'main')", database, names[i])))
				return err
			})
		})
	}
	if err := creating.Wait(); err != nil {
		return nil, err
	}
	f.heads = map[string]string{}
	for _, name := range names {
		f.heads[name] = root
	}
	return f, nil
}

func (f *folder) deleteAll(s *session) error {
	names := strings.Join(slices.Sorted(maps.Keys(f.heads)), "', '")
	return s.exec("CALL " + f.database + ".dolt_branch('-D', '" + names + "')")
}

// deleteAndUndo now and then also makes a namesake, or undoes the undo. It fails if the folder's state is now unknown.
func (f *folder) deleteAndUndo(ctx context.Context, random *rand.Rand) error {
	outcome, deleted, err := f.run.pickWriter(random).send(ctx, callTimeout, f.deleteAll)
	if outcome == checker.Refused {
		return nil
	} else if deleted == 0 {
		return errors.Join(errors.New("the delete has no position"), err)
	}
	if random.IntN(2) == 0 {
		if err := f.makeNamesake(ctx, random); err != nil {
			return err
		}
	} else {
		defer f.watch(ctx, f.run.pickNode(random), deleted)()
	}
	restored, err := f.undo(ctx, random, "undo", deleted-1, f.heads)
	if err != nil || random.IntN(4) > 0 {
		return err
	}
	if _, err = f.undo(ctx, random, "undo of an undo", deleted, nil); err == nil {
		_, err = f.undo(ctx, random, "undo of an undo", restored, f.heads)
	}
	return err
}

// makeNamesake gives a deleted name to a new branch with another commit.
func (f *folder) makeNamesake(ctx context.Context, random *rand.Rand) error {
	name := slices.Min(slices.Collect(maps.Keys(f.heads)))
	_, _, err := f.run.pickWriter(random).send(ctx, callTimeout, func(s *session) error {
		return s.execAll(fmt.Sprintf("CALL %s.dolt_branch('%s', 'main')", f.database, name),
			fmt.Sprintf("INSERT INTO `%s/%s`.cells VALUES (1)", f.database, name))
	})
	return err
}

// undo puts the folder back to a position, and checks that some node then shows the branches of that position.
func (f *folder) undo(
	ctx context.Context, random *rand.Rand, name string, to checker.Position, want map[string]string,
) (checker.Position, error) {
	asking, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	voter := f.run.pickVoter(random)
	answered := voter.attempt()
	plan, err := httpapi.Operate[undo.Plan](asking, voter.http, "/v1/undo", undo.Request{
		Pattern: access.Pattern(f.database + "/" + f.prefix + "*"), Position: reflog.Position(to), Apply: true,
	}, nil)
	var attempt checker.Attempt
	if err != nil && !strings.Contains(err.Error(), "was pruned") {
		attempt.Failure = fmt.Sprintf("%s of %s to %d: %v", name, f.prefix, to, err)
	}
	if answered(attempt); err != nil {
		return 0, err
	}
	at := checker.Position(plan.Entry)
	what := inspection{
		name: fmt.Sprintf("%s of %d branches", name, len(f.heads)), promise: checker.Undo, freshness: after(at),
		subject: fmt.Sprintf("%s, put back to %d by entry %d", f.prefix, to, at),
	}
	err = f.run.inspect(ctx, f.run.pickNode(random), what, func(s *session) error {
		got, err := f.list(s)
		if err != nil {
			return err
		}
		return wrongUnless(maps.Equal(got, want), "it has %d branches of %d, or other commits", len(got), len(want))
	})
	if errors.Is(err, errWrong) {
		return 0, err
	}
	return at, nil
}

// watch checks, until stop is called, that from a position on a node shows all the folder's branches or none.
func (f *folder) watch(ctx context.Context, n *node, from checker.Position) (stop func()) {
	what := inspection{name: "all or none", promise: checker.Undo, subject: f.prefix, freshness: after(from)}
	done := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		for {
			_ = f.run.inspect(ctx, n, what, func(s *session) error {
				got, err := f.list(s)
				if err != nil {
					return err
				}
				return wrongUnless(len(got) == 0 || maps.Equal(got, f.heads), "it has %d of %d branches", len(got),
					len(f.heads))
			})
			select {
			case <-done:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	})
	return func() { close(done); watching.Wait() }
}

// list returns the commits of those branches that the folder has, of the ones that it should have.
func (f *folder) list(s *session) (map[string]string, error) {
	got := map[string]string{}
	return got, s.query(func(rows *sql.Rows) error {
		var name, hash string
		err := rows.Scan(&name, &hash)
		if _, ours := f.heads[name]; ours {
			got[name] = hash
		}
		return err
	}, "SELECT name, hash FROM "+f.database+".dolt_branches WHERE name LIKE '"+f.prefix+"%'")
}
