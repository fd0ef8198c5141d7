package vcs

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// The primary group loses a counter when it makes room for another, and all of them when a follower is promoted. So the
// log keeps a ceiling for each counter, above every value that was handed out. A lost counter starts again there.

// maxHeadroom bounds how far a ceiling is raised beyond need, and so the gap that a lost counter leaves.
const maxHeadroom = 1 << 20

func ceilingOf(table string) property.Property { return counterProperty("/", table) }

func counterProperty(kind, table string) property.Property {
	return property.Property(property.CounterPrefix + kind + property.CounterKey(table))
}

// readCeiling gives zero if there is none.
func (c counters) readCeiling(ctx context.Context, view repo.View, table string) (uint64, property.Value, error) {
	value, err := ceilingOf(table).Read(ctx, view, c.database)
	if err != nil || value.Text == "" {
		return 0, value, err
	}
	ceiling, err := strconv.ParseUint(value.Text, 10, 64)
	return ceiling, value, err
}

func (c counters) latestCeiling(ctx context.Context, table string) (uint64, property.Value, error) {
	view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return 0, property.Value{}, err
	}
	defer view.Release()
	return c.readCeiling(ctx, view, table)
}

// startOfLostCounter returns the ceiling. It returns zero if another statement has just made the counter, since that
// statement may have raised the ceiling.
func (c counters) startOfLostCounter(ctx context.Context, table string) (uint64, error) {
	ceiling, _, err := c.latestCeiling(ctx, table)
	if c.tx.repo.node.Counters().Counter(c.name(table)).Era != 0 {
		return 0, err
	}
	return ceiling, err
}

// nextOf is above all values that were reserved under a name, even if its counter is lost.
func (c counters) nextOf(ctx context.Context, table string) (uint64, error) {
	counter := c.tx.repo.node.Counters().Counter(c.name(table))
	if counter.Era != 0 {
		return counter.Next, nil
	}
	return c.startOfLostCounter(ctx, table)
}

// raiseCeiling must succeed before any value from first up to end is given. The same entry records the table's name.
func (c counters) raiseCeiling(ctx context.Context, of table.Draw, first, end uint64) error {
	for {
		settings, err := c.planRaise(ctx, of, first, end)
		if err != nil || settings == nil {
			return err
		}
		err = c.writeProperties(ctx, settings...)
		if _, raced := errors.AsType[*reflog.ConflictError](err); !raced {
			return err
		}
	}
}

func (c counters) planRaise(ctx context.Context, of table.Draw, first, end uint64) ([]setting, error) {
	view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return nil, err
	}
	defer view.Release()
	settings, err := c.planCeiling(ctx, view, of.Table, valueRange{first, end}, of.Limit)
	record, recordErr := c.planRecord(ctx, view, of)
	return append(settings, record...), errors.Join(err, recordErr)
}

func (c counters) planCeiling(ctx context.Context, view repo.View, table string, given valueRange, limit uint64) ([]setting, error) {
	first, end := given.from, given.to
	ceiling, old, err := c.readCeiling(ctx, view, table)
	g, gapsErr := c.readGaps(ctx, view, table)
	if err := errors.Join(err, gapsErr); err != nil {
		return nil, err
	}
	if ceiling >= end {
		// A later reservation that raised the ceiling first has taken these values for a gap.
		if !g.remove(given) {
			return nil, nil
		}
		return append(g.settings(), setting{ceilingOf(table), old, old.Text}), nil
	}
	headroom := min(maxHeadroom, (max(limit, end)-end)/aheadShare, math.MaxUint64-end)
	// An earlier release leaves its leap recorded until the counter has drawn from it.
	g.list = slices.DeleteFunc(g.list, func(gap valueRange) bool { return gap.to > first && gap.from < end+headroom })
	g.add(valueRange{max(ceiling, 1), first})
	return append(g.settings(), setting{ceilingOf(table), old, strconv.FormatUint(end+headroom, 10)}), nil
}

// setting gives a property a new text. An empty one removes it.
type setting struct {
	property property.Property
	old      property.Value
	text     string
}

func (c counters) writeProperties(ctx context.Context, settings ...setting) error {
	return writeProperties(ctx, c.tx.repo.node, c.database, settings...)
}

// writeProperties makes an entry of its own.
func writeProperties(ctx context.Context, node repo.Node, database string, settings ...setting) error {
	stage, err := node.NewStage()
	if err != nil {
		return err
	}
	defer stage.Close()
	proposal := &reflog.Proposal{Database: database}
	for _, s := range settings {
		if s.text == s.old.Text {
			s.property.Hold(proposal, s.old)
			continue
		}
		update, err := s.property.Change(ctx, stage, s.old, s.text)
		if err != nil {
			return err
		}
		proposal.Updates = append(proposal.Updates, update)
	}
	_, _ = rand.Read(proposal.Request[:])
	if _, err = node.Submit(ctx, proposal, stage); errors.Is(err, repo.ErrUnknownOutcome) { // no data is in doubt
		return fmt.Errorf("%w: it did not confirm the ceiling of AUTO_INCREMENT values", repo.ErrUnavailable)
	}
	return err
}
