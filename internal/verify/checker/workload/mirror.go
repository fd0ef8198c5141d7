package workload

import (
	"context"
	"database/sql"
	"fmt"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

// Mirror is a Dolt server that the cluster follows into Database. No fault may strike the server.
type Mirror struct {
	Source   *sql.DB
	Database string
}

// mirrorSteps change one branch each, and never bring the branches back to an earlier state.
var mirrorSteps = []string{
	"CALL dolt_branch('survey')",
	"CALL dolt_commit('--allow-empty', '-m', UUID())",
	"CALL dolt_branch('-f', 'survey', 'main')",
	"CALL dolt_commit('--allow-empty', '-m', UUID())",
	"CALL dolt_branch('-D', 'survey')",
	"CALL dolt_commit('--allow-empty', '-m', UUID())",
}

// stepsPerCollection shares no factor with the number of steps, so that Dolt collects after each kind of change.
const stepsPerCollection = 35

// mirrored knows every state that the source's branches have been in. A node may show only those, and in their order.
type mirrored struct {
	run *Run

	// mu is held during a step, so a state that a node has shown is in states by the time that mu is free.
	mu     sync.Mutex
	states map[string]int
	shown  map[*node]int
}

const branchesAsText = "SELECT GROUP_CONCAT(CONCAT(name, ' ', hash) ORDER BY name) FROM %s.dolt_branches"

func (r *Run) startMirror(ctx context.Context) error {
	m := &mirrored{run: r, states: map[string]int{}, shown: map[*node]int{}}
	if err := m.step(ctx, "SELECT 1"); err != nil {
		return err
	}
	random := r.random(-7)
	r.keep(200*time.Millisecond, func(ctx context.Context) {
		ctx, taken := context.WithoutCancel(ctx), len(m.states)
		err := m.step(ctx, mirrorSteps[(taken-1)%len(mirrorSteps)])
		if err == nil && taken%stepsPerCollection == 0 {
			err = m.step(ctx, "CALL dolt_gc()")
		}
		if err != nil {
			r.note(r.voters()[0], inspection{name: "write to Dolt", promise: checker.Conclusive}, err)
		}
	})
	r.keep(100*time.Millisecond, func(ctx context.Context) { _, _ = m.check(ctx, r.pickNode(random)) })
	r.lastChecks = append(r.lastChecks, func(ctx context.Context, n *node) error {
		behind, err := m.check(ctx, n)
		if err == nil && behind > 0 {
			return fmt.Errorf("the mirror is %d changes behind its source", behind)
		}
		return err
	})
	return nil
}

func (m *mirrored) step(ctx context.Context, statement string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	source := m.run.opts.Mirror
	if _, err := source.Source.ExecContext(ctx, statement); err != nil {
		return err
	}
	var state string
	err := source.Source.QueryRowContext(ctx, fmt.Sprintf(branchesAsText, source.Database)).Scan(&state)
	if _, known := m.states[state]; err == nil && !known {
		m.states[state] = len(m.states)
	}
	return err
}

// check returns how many of the source's changes the node lacks.
func (m *mirrored) check(ctx context.Context, n *node) (behind int, err error) {
	database := m.run.opts.Mirror.Database
	what := inspection{name: "mirrored branches", promise: checker.Mirrors, subject: database}
	err = m.run.inspect(ctx, n, what, func(s *session) error {
		var state string
		if err := s.scan(fmt.Sprintf(branchesAsText, database), &state); err != nil {
			return err
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		number, known := m.states[state]
		earlier := m.shown[n]
		m.shown[n], behind = max(earlier, number), len(m.states)-1-number
		return wrongUnless(known && number >= earlier, "%q is not the source's state %d or a later one", state, earlier)
	})
	return behind, err
}
