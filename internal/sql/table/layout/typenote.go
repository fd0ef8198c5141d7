package layout

import (
	"regexp"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
)

// Dolt prints every column's type anew whenever it writes a schema, as it does in any merge of a table's rows, and its
// types have no room for some of what ours declare. It does keep a column's comment, for as long as nobody declares
// that column again. So such a type is stored a second time, as a note at the end of the comment. A Layout has the
// type from the note, and the comment without it.

const noteStart, noteEnd = "[RelayChain type: ", "]"

var notableType = regexp.MustCompile(
	`^(?:time(?:\(6\))?|(decimal\(\d+,\d+\))(?: unsigned)?|(float|double)(?:\(\d+,\d+\))?(?: unsigned)?)$`)

// asDoltPrints gives what Dolt makes of a stored type, or "" if that is not of a kind that a note may have.
func asDoltPrints(sqlType string) string {
	parts := notableType.FindStringSubmatch(sqlType)
	switch {
	case parts == nil:
		return ""
	case strings.HasPrefix(sqlType, "time"):
		return "time(6)"
	}
	return parts[1] + parts[2]
}

// withoutNote gives a stored column as it was declared. A note of another type than the column's is part of the comment.
func withoutNote(c serial.Column) (_ serial.Column, hadNote bool) {
	at := strings.LastIndex(c.Comment, noteStart)
	if at < 0 {
		return c, false
	}
	noted, closed := strings.CutSuffix(c.Comment[at+len(noteStart):], noteEnd)
	if printed := asDoltPrints(noted); !closed || printed == "" || c.SQLType != noted && c.SQLType != printed {
		return c, false
	}
	c.SQLType, c.Comment = noted, strings.TrimSuffix(c.Comment[:at], " ")
	return c, true
}

// Undumped is for a column of a new table. A dump of Dolt's declares it as Dolt prints it, with the note in its comment.
func Undumped(c serial.Column) serial.Column {
	c, _ = withoutNote(c)
	return c
}

// withNote undoes withoutNote. A comment that itself ends like a note needs a true one after it.
func withNote(c serial.Column) serial.Column {
	_, mistakable := withoutNote(c)
	if printed := asDoltPrints(c.SQLType); !mistakable && (printed == "" || printed == c.SQLType) {
		return c
	}
	if c.Comment != "" {
		c.Comment += " "
	}
	c.Comment += noteStart + c.SQLType + noteEnd
	return c
}

// removeNotes reports whether a stored schema had any.
func removeNotes(message *serial.Schema) (had bool) {
	for i, column := range message.Columns {
		if declared, hadNote := withoutNote(column); hadNote {
			message.Columns[i], had = declared, true
		}
	}
	return had
}

// FromMessage gives the layout of a schema that is to be stored, such as a changed copy of a Layout's Message.
func FromMessage(message serial.Schema) (*Layout, error) {
	message.Columns = slices.Clone(message.Columns)
	for i, column := range message.Columns {
		message.Columns[i] = withNote(column)
	}
	return Parse(message.Encode())
}
