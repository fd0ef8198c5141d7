package vcs

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A reset, a revert or a push can give a table another name, and leave no branch with the one under which it last drew.
// So the log keeps the names that have drawn for each tag of an AUTO_INCREMENT column, and a draw passes over what was
// given under the others.

// maxFormerNames is how many are kept for a tag. The oldest is forgotten first.
const maxFormerNames = 16

// drawnNames are those of one tag, in lower case.
type drawnNames struct {
	property property.Property
	recorded property.Value
	names    []string
}

// readDrawnNames finds none for the tag zero, which is that of a draw by an earlier release.
func (c counters) readDrawnNames(ctx context.Context, view repo.View, tag uint64) (d drawnNames, err error) {
	if tag == 0 {
		return d, nil
	}
	d.property = counterProperty("-names/", strconv.FormatUint(tag, 10))
	d.recorded, err = d.property.Read(ctx, view, c.database)
	for line := range strings.Lines(d.recorded.Text) {
		name, malformed := strconv.Unquote(strings.TrimSuffix(line, "\n"))
		d.names, err = append(d.names, name), errors.Join(err, malformed)
	}
	return d, err
}

func (d drawnNames) lacks(name string) bool {
	return d.property != "" && !slices.Contains(d.names, strings.ToLower(name))
}

func (d drawnNames) setTo(names []string) setting {
	var lines []string
	for _, name := range names[max(len(names)-maxFormerNames, 0):] {
		lines = append(lines, strconv.Quote(name))
	}
	return setting{d.property, d.recorded, strings.Join(lines, "\n")}
}

// settingsWith gives none if the name is recorded.
func (d drawnNames) settingsWith(name string) []setting {
	if !d.lacks(name) {
		return nil
	}
	return []setting{d.setTo(append(slices.Clip(d.names), strings.ToLower(name)))}
}

// withFormerNames completes a draw by the transaction's view, which is later than whatever gave the table its name. A name
// that the table's own branch has is another table's.
func (c counters) withFormerNames(ctx context.Context, want table.Draw, renamed *table.Renamed) (table.Draw, error) {
	drawn, err := c.readDrawnNames(ctx, c.tx.view, renamed.Tag())
	for i := 0; i < len(drawn.names) && err == nil; i++ {
		isBeside := strings.EqualFold(drawn.names[i], want.Table)
		if !isBeside {
			isBeside, err = renamed.HasBeside(ctx, drawn.names[i])
		}
		if !isBeside {
			want.FormerNames = append(want.FormerNames, drawn.names[i])
		}
	}
	return want, err
}

// nextAfterFormerNames leaves out the names whose counters have given the table's own ranges, and those that mistaken keys
// or a wider column have taken far away.
func (c counters) nextAfterFormerNames(ctx context.Context, want table.Draw, aliases []string) (highest uint64, _ error) {
	for _, name := range want.FormerNames {
		if slices.Contains(aliases, name) {
			continue
		}
		next, isKnown := c.nextGiven(name)
		if !isKnown {
			ceiling, _, err := c.readCeiling(ctx, c.tx.view, name)
			if err != nil {
				return 0, err
			}
			next = max(next, ceiling)
		}
		if !isUsedUp(next, want.Limit) && !isLeap(want.AtLeast, next-min(next, 2*maxHeadroom), want.Limit) {
			highest = max(highest, next)
		}
	}
	return highest, nil
}

// forgetGoneNames lets a new table count from 1, unless a branch has one under a name that has drawn for its tag.
func (c counters) forgetGoneNames(ctx context.Context, name string, tag uint64) error {
	isOther := func(other string) bool { return !strings.EqualFold(other, name) }
	if drawn, err := c.readDrawnNames(ctx, c.tx.view, tag); err != nil || !slices.ContainsFunc(drawn.names, isOther) {
		return err
	}
	view, err := c.tx.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	defer view.Release()
	drawn, err := c.readDrawnNames(ctx, view, tag)
	if err != nil {
		return err
	}
	var kept []string
	for _, other := range drawn.names {
		if next, err := c.nextStoredAt(ctx, view, other); err != nil {
			return err
		} else if next > 0 && !isOther(other) { // so the table lives on, and may come to have any of them again
			return nil
		} else if next > 0 {
			kept = append(kept, other)
		}
	}
	if len(kept) < len(drawn.names) {
		err = c.writeProperties(ctx, drawn.setTo(kept))
	}
	if _, raced := errors.AsType[*reflog.ConflictError](err); raced { // with a draw, so some branch has such a table
		return nil
	}
	return err
}
