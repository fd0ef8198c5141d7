package vcs

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// A commit tells later merges what its tables do not show. Its notes are lines at the end of its message, where people see
// them and Dolt keeps them. But a user's message may have any lines. So the commit's own bytes say how much of the message
// is notes, and whether it is a revert: see serial.Notes. Only that is believed.
//
// The commits of Dolt and of earlier releases have no such bytes. Their text can make a merge refuse, and can move no value to
// another column.

// notes are what one commit tells.
type notes struct {
	origins []merge.Origin
	// doubts are the origins of the kind MayBeAddedAgain.
	doubts []merge.Origin
	revert serial.Revert
	// stamp is empty unless it is a publication.
	stamp string
}

func newNotes(origins []merge.Origin) (n notes) {
	for _, o := range origins {
		if o.Kind == merge.MayBeAddedAgain {
			n.doubts = append(n.doubts, o)
		} else {
			n.origins = append(n.origins, o)
		}
	}
	return n
}

// onto takes a message that is all the user's.
func (n notes) onto(meta commit.Meta) commit.Meta {
	own := len(meta.Message)
	for _, paragraph := range []string{linesFor(slices.Concat(n.origins, n.doubts)), n.stamp} {
		if paragraph != "" {
			meta.Message += "\n\n" + paragraph
		}
	}
	meta.Mark, meta.Notes = serial.Noted, serial.Notes{Bytes: uint32(len(meta.Message) - own), Revert: n.revert}
	return meta
}

// splitMessage gives the user's text, and the notes that the commit vouches for.
func splitMessage(c *commit.Commit) (own, noted string) {
	end := max(len(c.Message)-int(c.Notes.Bytes), 0)
	return c.Message[:end], c.Message[end:]
}

// account is what a merge may take from a commit's notes, or from its text.
type account struct {
	notes
	// tellsAll says that its writer has given an origin wherever the tags mislead.
	tellsAll bool
	// mayRevert says that only its text calls it a revert, so that it may have brought back any earlier column.
	mayRevert bool
}

// isUnvouched reports whether a commit's text may have notes that nothing vouches for. A routine commit never needed any,
// and those of a merge are in the commits that it joins.
func isUnvouched(c *commit.Commit) bool {
	return c.Mark != serial.Noted && c.Landmark == (serial.Landmark{}) && len(c.Parents) <= 1
}

func (m merging) accountOf(ctx context.Context, c *commit.Commit, parents []*commit.Commit) (a account, _ error) {
	if len(parents) != 1 || !isUnvouched(c) {
		_, noted := splitMessage(c)
		a.notes, a.tellsAll = newNotes(originsIn(noted)), c.Mark != serial.Unmarked
		a.revert, a.stamp = c.Notes.Revert, stampIn(c)
		return a, nil
	}
	origins, err := m.warningsIn(ctx, c, parents[0])
	a.notes, a.mayRevert = newNotes(origins), soundsLikeRevert(c.Message)
	a.stamp, a.tellsAll = stampIn(c), c.Mark != serial.Unmarked && !a.mayRevert
	return a, err
}

// warningsIn reads the text of a commit that isUnvouched. It keeps the lines that can only make rows clash. Any other line
// about a table that the commit has changed may be true or quoted, so the steps of that table are unknown.
func (m merging) warningsIn(ctx context.Context, c, parent *commit.Commit) (warnings []merge.Origin, err error) {
	switch {
	case !soundsLikePublication(c) || stampIn(c) != "":
	case c.Mark == serial.Unmarked:
		warnings = append(warnings, merge.Origin{Kind: merge.StepsUnknown})
	default:
		if warnings, err = m.doubtsOfUnstamped(ctx, parent); err != nil {
			return nil, err
		}
	}
	var claims []merge.Origin
	for _, o := range originsIn(withQuotesOpened(c.Message)) {
		if o.Kind == merge.AddedAgain || o.Kind == merge.MayBeAddedAgain {
			warnings = append(warnings, o)
		} else {
			claims = append(claims, o)
		}
	}
	if claims == nil {
		return warnings, nil
	}
	var changed, unknown set.Of[string]
	for name, err := range merge.ChangedTables(ctx, m.historyStore(), parent.Root, c.Root) {
		if err != nil {
			return nil, err
		}
		changed.Add(strings.ToLower(name))
	}
	for _, o := range claims {
		switch name := strings.ToLower(o.Table); {
		case !changed[name] || unknown[name]:
		case o.IsPassingName() || o.Kind == merge.CopiedInexactly:
			warnings = append(warnings, o)
		case o.Kind == merge.Began:
			// It counts only for a column that this commit adds, which no plain transaction of an earlier release did.
			if c.Mark == serial.Unmarked {
				o.Text = merge.UnknownStart
			}
			warnings = append(warnings, o)
		default:
			unknown.Add(name)
			warnings = append(warnings, merge.Origin{Kind: merge.StepsUnknown, Table: o.Table})
		}
	}
	return warnings, nil
}

const (
	// revertPrefix begins the usual message of a revert, here and in Dolt. A quoted message follows.
	revertPrefix = "Revert "
	// oldRevertLine is how earlier releases said the same below any other message.
	oldRevertLine = "\n\nReverts: "
	// maxQuotes bounds the reverts of reverts whose messages are read.
	maxQuotes = 8
)

func soundsLikeRevert(message string) bool {
	return strings.HasPrefix(message, revertPrefix+`"`) || strings.Contains(message, oldRevertLine+`"`)
}

// withQuotesOpened adds to a message those that it quotes. A revert of an earlier release did not repeat their lines.
func withQuotesOpened(message string) string {
	texts := []string{message}
	for len(texts) <= maxQuotes && soundsLikeRevert(message) {
		_, rest, found := strings.Cut(message, oldRevertLine)
		if !found {
			rest = strings.TrimPrefix(message, revertPrefix)
		}
		quoted, _ := strconv.QuotedPrefix(rest)
		message, _ = strconv.Unquote(quoted) // which is empty after Dolt's quotes, whose lines are open already
		texts = append(texts, message)
	}
	return strings.Join(texts, "\n")
}
