package vcs

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// originLine is a line of a commit's message that tells later merges what the commit's tables do not show.
// Dolt would refuse a field for that.
type originLine struct {
	kind     merge.OriginKind
	ofColumn bool
	// format takes the column if it has one, the table, and the text if it has one.
	format string
}

var originLines = []originLine{
	{merge.AddedAgain, true, "Dropped and added again: column %q of table %q"},
	{merge.AddedAgain, false, "Dropped and added again: table %q"},
	{merge.Continues, true, "Carried over: column %q of table %q from %q"},
	{merge.Continues, false, "Carried over: table %q from %q"},
	{merge.MayBeAddedAgain, true, "Perhaps dropped and added again: column %q of table %q"},
	{merge.MayBeAddedAgain, false, "Perhaps dropped and added again: table %q"},
	{merge.BroughtBack, true, "Brought back: column %q of table %q from before %q others"},
	{merge.DroppedWithTag, true, "Brought back: column %q of table %q after it had the tag %q"},
	{merge.CopiedInexactly, true, "Copied inexactly: column %q of table %q"},
	{merge.Began, true, "First default: column %q of table %q had %q"},
	{merge.WasCalled, true, "Earlier name: column %q of table %q was %q"},
	{merge.CameAndWent, true, "Added and dropped: column %q of table %q"},
}

func (l originLine) fields(o *merge.Origin) []*string {
	fields := []*string{&o.Column, &o.Table, &o.Text}
	if !l.ofColumn {
		fields = fields[1:]
	}
	return fields[:strings.Count(l.format, "%q")]
}

func (l originLine) parse(line string) (o merge.Origin, ok bool) {
	if start, _, _ := strings.Cut(l.format, "%"); !strings.HasPrefix(line, start) {
		return o, false
	}
	var targets []any
	for _, field := range l.fields(&o) {
		targets = append(targets, field)
	}
	_, err := fmt.Sscanf(line, l.format, targets...)
	o.Kind = l.kind
	return o, err == nil && l.ofColumn == (o.Column != "")
}

// lineFor gives "" for an origin that is not stored.
func lineFor(o merge.Origin) string {
	for _, l := range originLines {
		if l.kind == o.Kind && l.ofColumn == (o.Column != "") {
			var values []any
			for _, field := range l.fields(&o) {
				values = append(values, *field)
			}
			return fmt.Sprintf(l.format, values...)
		}
	}
	return ""
}

// originsIn reads those lines of a message.
func originsIn(message string) (origins []merge.Origin) {
	seen := make(map[merge.Origin]bool)
	for line := range strings.Lines(message) {
		for _, l := range originLines {
			if o, ok := l.parse(line); ok && !seen[o] {
				origins, seen[o] = append(origins, o), true
			}
		}
	}
	return origins
}

func isDoubt(o merge.Origin) bool { return o.Kind == merge.MayBeAddedAgain }

func onlyDoubts(origins []merge.Origin) []merge.Origin {
	return slices.DeleteFunc(origins, func(o merge.Origin) bool { return !isDoubt(o) })
}

func doubtsIn(message string) []merge.Origin { return onlyDoubts(originsIn(message)) }

func hasDoubts(message string) bool { return slices.ContainsFunc(originsIn(message), isDoubt) }

// foldedIn is originsIn, without the doubts, for a commit that may be a revert, whose usual message quotes that of the commit
// that it undoes. What that one made anew, the revert does too.
func foldedIn(message string) (origins []merge.Origin, undoes bool) {
	origins = slices.DeleteFunc(originsIn(message), isDoubt)
	for isRevert(message) {
		inner, hasAllLines := undoneMessage(message)
		if undoes, message = !undoes, inner; hasAllLines {
			origins = nil
		}
	}
	for _, o := range originsIn(message) {
		if o.Kind == merge.AddedAgain && !slices.Contains(origins, o) {
			origins = append(origins, o)
		}
	}
	return origins, undoes
}

// withOrigins adds the lines that a message lacks.
func withOrigins(message string, origins []merge.Origin) string {
	named, _ := foldedIn(message)
	named = append(named, doubtsIn(message)...)
	separator := "\n\n"
	for _, o := range origins {
		if line := lineFor(o); line != "" && !slices.Contains(named, o) {
			message, named = message+separator+line, append(named, o)
			separator = "\n"
		}
	}
	return message
}

// withoutOtherOrigins removes the lines that a message has from another commit, and that are not true of this one.
func withoutOtherOrigins(message string, origins []merge.Origin) string {
	var kept strings.Builder
	for line := range strings.Lines(message) {
		if o := originsIn(line); o == nil || o[0].Kind == merge.AddedAgain || o[0].Kind == merge.BroughtBack ||
			o[0].Kind == merge.DroppedWithTag || slices.Contains(origins, o[0]) {
			kept.WriteString(line)
		}
	}
	if kept.Len() == len(message) {
		return message
	}
	return strings.TrimRight(kept.String(), "\n")
}

// fold commits on ours a root value that has the changes from base to theirs, without the commits that made them.
func (m merging) fold(
	ctx *sql.Context, base, ours, theirs *commit.Commit, root chunk.Addr, meta commit.Meta,
) (*commit.Commit, error) {
	branches, err := m.branches(ctx, base, ours, theirs)
	if err != nil {
		return nil, err
	}
	if _, undoes := foldedIn(meta.Message); isRevert(meta.Message) {
		branches.Revert = &merge.Revert{SinceTheirs: m.fullLineage(theirs, ours), Undoes: undoes}
	}
	origins, err := branches.Origins(ctx, m.historyStore(), root)
	if err != nil {
		return nil, err
	}
	meta.Message = withOrigins(withoutOtherOrigins(meta.Message, origins), origins)
	if branches.ByThem.MayHideDrops { // so merges must distrust this commit too
		meta.Mark = serial.Unmarked
		return commit.Write(ctx, m.chunks, m.store.Cache.Nodes(), root, meta, ours)
	}
	return m.commit(ctx, root, meta, ours)
}

// amend commits a root value in the place of old, and keeps what merges would have learnt from that.
func (m merging) amend(
	ctx *sql.Context, old *commit.Commit, parents []*commit.Commit, root chunk.Addr, meta commit.Meta,
) (*commit.Commit, error) {
	traces, err := m.tracesOf(ctx, old)
	if err != nil {
		return nil, err
	}
	if isRevert(old.Message) && traces.Reshape() {
		meta.Message = asRevertLike(meta.Message, old.Message)
	}
	origins, _ := foldedIn(old.Message)
	origins = append(origins, doubtsIn(old.Message)...)
	if traces.MayHideDrops {
		branches, err := m.branches(ctx, parents[0], parents[0], old)
		if err != nil {
			return nil, err
		}
		found, err := branches.Origins(ctx, m.historyStore(), root)
		if err != nil {
			return nil, err
		}
		origins = append(origins, onlyDoubts(found)...)
	}
	meta.Message, meta.Mark = withOrigins(meta.Message, origins), old.Mark
	if traces.MayHideDrops && old.IsForeign() && !isRevert(old.Message) { // whose tags are still Dolt's
		return commit.Write(ctx, m.chunks, m.store.Cache.Nodes(), root, meta, parents...)
	}
	return m.commit(ctx, root, meta, parents...)
}
