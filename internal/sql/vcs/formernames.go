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
// given under the others. When the counter of such a name begins anew, the tag keeps how far that had come.

// maxFormerNames is how many are kept for a tag. The oldest is forgotten first.
const maxFormerNames = 16

// drawnNames are those of one tag, in lower case. Each is stored as a quoted line, and the floor as a bare one.
type drawnNames struct {
	property property.Property
	recorded property.Value
	names    []string
	// floor is above the values that were given under names whose counters are gone.
	floor uint64
}

// drawnTagsOf has a line for each tag whose drawnNames may have the name.
func drawnTagsOf(name string) property.Property { return counterProperty("-tags/", name) }

// readDrawnNames finds none for the tag zero, which is that of a draw by an earlier release.
func (c counters) readDrawnNames(ctx context.Context, view repo.View, tag uint64) (d drawnNames, err error) {
	if tag == 0 {
		return d, nil
	}
	d.property = counterProperty("-names/", strconv.FormatUint(tag, 10))
	d.recorded, err = d.property.Read(ctx, view, c.database)
	for line := range strings.Lines(d.recorded.Text) {
		line = strings.TrimSuffix(line, "\n")
		if name, isBare := strconv.Unquote(line); isBare == nil {
			d.names = append(d.names, name)
		} else if d.floor, err = strconv.ParseUint(line, 10, 64); err != nil {
			break
		}
	}
	return d, err
}

func (d drawnNames) lacks(name string) bool {
	return d.property != "" && !slices.Contains(d.names, strings.ToLower(name))
}

func (d drawnNames) setting() setting {
	var lines []string
	for _, name := range d.names[max(len(d.names)-maxFormerNames, 0):] {
		lines = append(lines, strconv.Quote(name))
	}
	if d.floor > 0 {
		lines = append(lines, strconv.FormatUint(d.floor, 10))
	}
	return setting{d.property, d.recorded, strings.Join(lines, "\n")}
}

// planRecord gives no settings if the table's name is recorded.
func (c counters) planRecord(ctx context.Context, view repo.View, of table.Draw) ([]setting, error) {
	drawn, err := c.readDrawnNames(ctx, view, of.Tag)
	if err != nil || !drawn.lacks(of.Table) {
		return nil, err
	}
	drawn.names = append(drawn.names, strings.ToLower(of.Table))
	old, err := drawnTagsOf(of.Table).Read(ctx, view, c.database)
	tags := append(strings.Fields(old.Text), strconv.FormatUint(of.Tag, 10))
	tags = slices.Compact(tags[max(len(tags)-maxSeenTags, 0):])
	return []setting{drawn.setting(), {drawnTagsOf(of.Table), old, strings.Join(tags, "\n")}}, err
}

// planFloors is for the end of a name's counter, which had come to next. A new table with the tag anew gets no floor.
func (c counters) planFloors(ctx context.Context, view repo.View, name string, next, anew uint64) ([]setting, error) {
	old, err := drawnTagsOf(name).Read(ctx, view, c.database)
	if err != nil {
		return nil, err
	}
	settings := []setting{{drawnTagsOf(name), old, ""}}
	for _, text := range slices.Compact(slices.Sorted(strings.FieldsSeq(old.Text))) {
		tag, malformed := strconv.ParseUint(text, 10, 64)
		drawn, err := c.readDrawnNames(ctx, view, tag)
		if err = errors.Join(malformed, err); err != nil {
			return nil, err
		} else if tag == 0 || drawn.lacks(name) {
			continue
		} else if tag != anew {
			drawn.floor = max(drawn.floor, next)
		}
		drawn.names = slices.DeleteFunc(drawn.names, func(other string) bool { return other == strings.ToLower(name) })
		settings = append(settings, drawn.setting())
	}
	return settings, nil
}

// withFormerNames completes a draw by the transaction's view, which is later than whatever gave the table its name. A name
// under which the table's own branch has another with the tag, as after the rotation of a log, is that one's.
func (c counters) withFormerNames(ctx context.Context, want table.Draw, renamed *table.Renamed) (table.Draw, error) {
	drawn, err := c.readDrawnNames(ctx, c.tx.view, renamed.Tag())
	want.FormerNext = max(want.FormerNext, drawn.floor)
	for i := 0; i < len(drawn.names) && err == nil; i++ {
		isBeside := strings.EqualFold(drawn.names[i], want.Table)
		if !isBeside {
			isBeside, err = renamed.HasTwin(ctx, c.tx.repo.tables, drawn.names[i])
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
	passOver := func(next uint64) {
		if !isUsedUp(next, want.Limit) && !isLeap(want.AtLeast, next-min(next, 2*maxHeadroom), want.Limit) {
			highest = max(highest, next)
		}
	}
	passOver(want.FormerNext)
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
		passOver(next)
	}
	return highest, nil
}

// forgetGoneNames lets a new table count from 1, unless a branch has one under a name that has drawn for its tag.
func (c counters) forgetGoneNames(ctx context.Context, name string, tag uint64) error {
	isOther := func(other string) bool { return !strings.EqualFold(other, name) }
	if drawn, err := c.readDrawnNames(ctx, c.tx.view, tag); err != nil || drawn.floor == 0 && !slices.ContainsFunc(drawn.names, isOther) {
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
	if next, err := c.nextStoredAt(ctx, view, name); next > 0 || err != nil { // which may come to have any of them again
		return err
	}
	var kept []string
	for _, other := range drawn.names {
		if next, err := c.nextStoredAt(ctx, view, other); err != nil {
			return err
		} else if next > 0 {
			kept = append(kept, other)
		}
	}
	if len(kept) < len(drawn.names) || drawn.floor > 0 {
		drawn.names, drawn.floor = kept, 0
		err = c.writeProperties(ctx, drawn.setting())
	}
	if _, raced := errors.AsType[*reflog.ConflictError](err); raced { // with a draw, so some branch has such a table
		return nil
	}
	return err
}
