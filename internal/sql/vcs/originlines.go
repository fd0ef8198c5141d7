package vcs

import (
	"fmt"
	"strings"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// originLine is the form of one kind of line in a commit's notes.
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
	{merge.StepsUnknown, false, "Steps unknown: table %q"},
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

// linesFor gives each line once.
func linesFor(origins []merge.Origin) string {
	var lines []string
	seen := set.Of[string]{"": true}
	for _, o := range origins {
		if line := lineFor(o); !seen[line] {
			lines, seen[line] = append(lines, line), true
		}
	}
	return strings.Join(lines, "\n")
}

// originsIn reads those lines of a text.
func originsIn(text string) (origins []merge.Origin) {
	seen := make(map[merge.Origin]bool)
	for line := range strings.Lines(text) {
		for _, l := range originLines {
			if o, ok := l.parse(line); ok && !seen[o] {
				origins, seen[o] = append(origins, o), true
			}
		}
	}
	return origins
}
