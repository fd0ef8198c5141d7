package console

import (
	"fmt"
	"io"
	"strings"

	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
)

// EventWithRows is Event, with each change's rows under it.
func EventWithRows(w io.Writer, e httpapi.Event) {
	changes, start := e.Changes, 0
	if e.Resync { // its heading would count only some of the changes
		fmt.Fprintf(w, "%d  resync  skipped here from position %d\n", e.Position, e.After)
		e.Resync = false
		if len(changes) == 0 {
			return
		}
	}
	for i, c := range changes {
		if len(c.Tables) == 0 {
			continue
		}
		e.Changes = changes[start : i+1]
		Event(w, e)
		start = i + 1
		for _, table := range c.Tables {
			tableRows(w, table)
		}
	}
	e.Changes = changes[start:]
	if start == 0 || len(e.Changes) > 0 {
		Event(w, e)
	}
}

func tableRows(w io.Writer, t rowfeed.Table) {
	line := func(kind, text string) { fmt.Fprintf(w, "    %-6s  %s  %s\n", plain(kind), plain(t.Name), plain(text)) }
	if t.Unreadable != "" {
		line("unread", t.Unreadable)
	}
	if t.Schema != nil {
		line("schema", columnList(t.Schema.Before)+" -> "+columnList(t.Schema.After))
	}
	for _, row := range t.Rows {
		text := string(row.Before)
		if row.Before != nil && row.After != nil {
			text += " -> "
		}
		text += string(row.After)
		if row.Copies > 1 {
			text += fmt.Sprintf(" %d times", row.Copies)
		}
		line(row.Kind, text)
	}
}

func columnList(columns []rowfeed.Column) string {
	if columns == nil {
		return "no table"
	}
	parts := make([]string, len(columns))
	for i, column := range columns {
		parts[i] = column.Name + " " + column.Type
	}
	return "(" + strings.Join(parts, ", ") + ")"
}
