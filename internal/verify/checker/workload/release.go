package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// Releases describe the editor who adds what the churn lacks: commits too big to travel with their entry, deep trees,
// merges, tags and Dolt's own client.
type Releases struct {
	// Pause is the time between two releases. Every node pays for each.
	Pause time.Duration
	// Dolt, if set, prepares a run of the dolt program. It needs loopback addresses, and no password.
	Dolt func(args ...string) *exec.Cmd
}

// release is a database that one editor takes through a list of steps, so that its right content is always known.
// There are few seeds, sizes and edits, so the same chunks die and come back, by different histories.
type release struct {
	run      *Run
	database string
	seed     uint64
	rows     int
	// refs is the content after the last step, which holds from position on. If that is 0, it holds at the latest one.
	refs     refs
	position checker.Position
	// settled says that every step was answered. Otherwise one may yet land, and even make the database again.
	settled bool
}

const (
	// stagedRows make a commit large enough to be copied ahead of its entry.
	stagedRows = 24_000
	// tries bounds the voters that are asked to take one step, and the nodes that are asked to show it.
	tries = 6
)

func (r *Run) newRelease(rows int, random *rand.Rand) *release {
	return &release{
		run: r, database: fmt.Sprint(r.Database(), "_", r.token.Add(1)), seed: random.Uint64N(3), rows: rows,
	}
}

// startReleases makes one release that stays, which also shows that every step can succeed, and then starts the editor.
func (r *Run) startReleases(ctx context.Context) error {
	random := r.random(-3)
	err := retry(ctx, func(int) error {
		if r.lasting != nil {
			r.lasting.drop(ctx, random)
		}
		r.lasting = r.newRelease(stagedRows, random)
		return r.lasting.publish(ctx, random)
	})
	if err != nil {
		return fmt.Errorf("make the first release: %w", err)
	}
	r.lastChecks = append(r.lastChecks, func(ctx context.Context, n *node) error {
		return r.lasting.checkAt(ctx, n, "kept", r.random(0))
	})
	r.traffic.start(func(ctx context.Context) {
		// held was made under faults, and has to outlast later ones.
		var held *release
		for sleep(ctx, r.opts.Releases.Pause) {
			l := r.newRelease(stagedRows>>random.IntN(5), random)
			_ = l.publish(ctx, random) // what was wrong is in the record
			if l.settled && random.IntN(keptOneIn) == 0 {
				l, held = held, l
			}
			if l != nil {
				l.drop(ctx, random)
			}
			if held != nil {
				_ = held.check(ctx, "held", random)
			}
			_ = r.lasting.check(ctx, "kept", random)
		}
	})
	return nil
}

// publish takes the steps, and checks each on some node. It gives up if it cannot tell what has happened.
func (l *release) publish(ctx context.Context, random *rand.Rand) error {
	for _, s := range l.steps(random) {
		err := l.take(ctx, s, random)
		if err == nil && s.after != nil {
			err = l.check(ctx, s.name, random)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	if l.run.opts.Releases.Dolt != nil {
		if err := l.cloneAndPush(ctx, random); err != nil {
			return err
		}
	}
	err := l.countTogether(ctx, random)
	l.settled = err == nil
	return err
}

// take sends a step again for as long as it is refused. Had a refused one landed, the next check would see two.
func (l *release) take(ctx context.Context, s step, random *rand.Rand) (err error) {
	for range tries {
		var outcome checker.Outcome
		var at checker.Position
		writer := l.run.pickWriter(random)
		switch outcome, at, err = writer.send(ctx, callTimeout, s.write); outcome {
		case checker.OK:
			l.refs, l.position = s.after, at
			return nil
		case checker.Unknown:
			return l.settle(ctx, s.name, s.after, random)
		case checker.Missing, checker.Exists:
			l.note(writer, s.name, checker.Linearizable, err)
			return err
		}
		sleep(ctx, 200*time.Millisecond)
	}
	return err
}

// settle goes on from a step without an answer if it has landed. It must have done so in full or not at all.
func (l *release) settle(ctx context.Context, name string, after refs, random *rand.Rand) error {
	if l.refs == nil {
		return errors.New("the outcome is unknown")
	}
	l.position = 0
	landed := false
	err := l.anywhere(ctx, random, func(n *node) error {
		return l.inspect(ctx, n, "unanswered", checker.Releases, func(s *session) error {
			if _, err := s.begin(); err != nil {
				return err
			}
			got, err := l.observe(s)
			if landed = err == nil && after.differences(got) == nil; err != nil || landed {
				return err
			}
			return l.refs.differences(got)
		})
	})
	if !landed {
		return errors.Join(fmt.Errorf("%s may yet land", name), err)
	}
	l.refs = after
	return nil
}

// check compares the release with what some node shows.
func (l *release) check(ctx context.Context, name string, random *rand.Rand) error {
	return l.anywhere(ctx, random, func(n *node) error { return l.checkAt(ctx, n, name, random) })
}

func (l *release) checkAt(ctx context.Context, n *node, name string, random *rand.Rand) error {
	return l.inspect(ctx, n, name, checker.Releases, func(s *session) error {
		// The node never goes back, so one proof that it is current serves all the queries that follow.
		if err := s.execAll("SELECT relaychain_position()", "SET @@relaychain_consistency = 'bounded'"); err != nil {
			return err
		}
		if err := l.lookUp(s, random); err != nil {
			return err
		}
		return l.compare(s)
	})
}

func (l *release) compare(s *session) error {
	got, err := l.observe(s)
	if err != nil {
		return err
	}
	return l.refs.differences(got)
}

// freshness is what a read must ask for to see the last step.
func (l *release) freshness() checker.Read {
	return checker.Read{Latest: l.position == 0, MinPosition: l.position}
}

// anywhere tries nodes until one gives an answer, right or wrong.
func (l *release) anywhere(ctx context.Context, random *rand.Rand, try func(*node) error) (err error) {
	for range tries {
		err = try(l.run.pickNode(random))
		if err == nil || errors.Is(err, errWrong) || !sleep(ctx, 100*time.Millisecond) {
			break
		}
	}
	return err
}

// inspect runs look on a session that sees the last step, and records the result.
func (l *release) inspect(
	ctx context.Context, n *node, name string, promise checker.Promise, look func(*session) error,
) error {
	return l.run.inspect(ctx, n, l.inspection(name, promise), look)
}

func (l *release) inspection(name string, promise checker.Promise) inspection {
	subject := fmt.Sprintf("%s from position %d", l.database, l.position)
	return inspection{name: name, promise: promise, subject: subject, freshness: l.freshness()}
}

func (l *release) note(n *node, name string, promise checker.Promise, violation error) {
	l.run.note(n, l.inspection(name, promise), violation)
}

// drop removes the database, however far its steps have come.
func (l *release) drop(ctx context.Context, random *rand.Rand) {
	err := retry(ctx, func(int) error {
		_, _, err := l.run.pickWriter(random).send(ctx, callTimeout, statement("DROP DATABASE IF EXISTS "+l.database))
		return err
	})
	if err == nil && l.settled {
		l.refs, l.position = refs{}, 0
		_ = l.check(ctx, "drop", random)
	}
}
