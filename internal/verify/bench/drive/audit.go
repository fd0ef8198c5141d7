package drive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Depth is what an audit looks at, besides the rows of each branch that changed, on every replica.
type Depth uint8

// The depths, which combine.
const (
	RowsOnly Depth = 0
	// RecentLog wants each change once in the primary's log, and the same entries on every replica.
	RecentLog Depth = 1 << iota
	// WholeLog compares the log from its start.
	WholeLog
	// Branches compares the list of branches, and has some replica read each.
	Branches
	Everything = RecentLog | WholeLog | Branches
)

// Audit examines a cluster after a plan was played from the given position on.
func (t Target) Audit(ctx context.Context, plan *workload.Plan, from uint64, depth Depth) error {
	if t.Dolt {
		depth &^= RecentLog | WholeLog
	}
	end, err := t.Position(ctx)
	if err != nil {
		return err
	}
	listings, err := t.listings(ctx, plan, from, depth)
	if err != nil {
		return err
	}
	touched := plan.Touched()
	return t.onReplicas(ctx, func(ctx context.Context, c *conn, replica int) error {
		if err := c.reach(ctx, end); err != nil {
			return err
		}
		for statement, want := range listings {
			got, err := c.query(ctx, statement)
			if isPruned(err) {
				t.Found.failures.add(err)
				continue
			}
			if err != nil {
				return err
			}
			if !bytes.Equal(got, want) {
				c.note(fmt.Errorf("%s: %s", statement, difference(got, want)))
			}
		}
		branches := slices.Clone(touched)
		for b := replica; depth&Branches != 0 && b < plan.Branches; b += len(t.Replicas) {
			branches = append(branches, workload.Branch(b))
		}
		connect := func() *conn { return t.reader(c.server) }
		review := func(ctx context.Context, c *conn, i int) error { return c.review(ctx, plan, branches[i]) }
		return share(ctx, 1+reviewers/len(t.Replicas), len(branches), connect, review)
	})
}

// listings returns statements with the primary's answers, which every replica must give too.
func (t Target) listings(
	ctx context.Context, plan *workload.Plan, from uint64, depth Depth,
) (map[string][]byte, error) {
	const log = "SELECT position, ref, incarnation, kind, old_hash, new_hash, time FROM relaychain_log"
	recent := fmt.Sprintf("%s WHERE position > %d AND ref LIKE 'refs/heads/b%%'", log, from)
	c, listings := t.writer(), map[string][]byte{}
	defer c.close()
	const branches = "SELECT name, hash FROM dolt_branches ORDER BY name"
	for part, statement := range map[Depth]string{RecentLog: recent, WholeLog: log, Branches: branches} {
		if depth&part == 0 {
			continue
		}
		answer, err := c.ask(ctx, statement)
		if isPruned(err) {
			t.Found.failures.add(err)
			continue
		}
		if err != nil {
			return nil, err
		}
		listings[statement] = bytes.Clone(answer)
	}
	logged, wasRead := listings[recent]
	if got := bytes.Count(logged, []byte{'\n'}); wasRead && got != plan.Steps() {
		t.Found.Violation(fmt.Errorf("the primary logged %d changes to refs, and %d were made", got, plan.Steps()))
	}
	return listings, nil
}

// isPruned reports whether a node no longer has the part of the log that it was asked for. That part cannot be
// audited there, which counts as a failed statement.
func isPruned(err error) bool { return err != nil && strings.Contains(err.Error(), "was pruned") }

// reviewers is about how many connections read rows when there are few replicas.
const reviewers = 8

func (c *conn) review(ctx context.Context, plan *workload.Plan, b workload.Branch) error {
	checker := workload.Checker{Plan: plan}
	for _, q := range plan.Review(b) {
		answer, err := c.read(ctx, plan.Catalog, q, 0)
		if err != nil {
			return err
		}
		if err := checker.Check(q, answer, workload.Moment(len(plan.Changes))); err != nil {
			c.target.Found.Violation(fmt.Errorf("%s, at the end: %w", c.server.Name, err))
		}
	}
	return nil
}

func difference(got, want []byte) string {
	gotRows, wantRows := bytes.Split(got, []byte{'\n'}), bytes.Split(want, []byte{'\n'})
	row := 0
	for row < min(len(gotRows), len(wantRows))-1 && bytes.Equal(gotRows[row], wantRows[row]) {
		row++
	}
	return fmt.Sprintf("row %d is %q, and at the primary %q", row+1, gotRows[row], wantRows[row])
}
