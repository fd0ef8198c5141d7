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

func needsNote(c serial.Column) bool {
	printed := asDoltPrints(c.SQLType)
	return printed != "" && printed != c.SQLType
}

// withNote undoes withoutNote. A comment that itself ends like a note needs a true one after it.
func withNote(c serial.Column) serial.Column {
	if _, mistakable := withoutNote(c); !mistakable && !needsNote(c) {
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

// ParseStored is Parse for a table's schema. If that has a type without the note that it needs, as a TIME of release
// 9cc68fa has, the layout has the note, which the next write of the table then stores.
func ParseStored(data []byte) (*Layout, error) {
	l, err := Parse(data)
	if err != nil || l.ID != l.Addr || !slices.ContainsFunc(l.Message.Columns, needsNote) {
		return l, err
	}
	return FromMessage(*l.Message)
}

// NotableColumn is a column whose type Dolt prints like some others. It is as it was declared.
type NotableColumn struct {
	serial.Column
	// Printed is what Dolt makes of its type, and Noted says that it is stored with a note.
	Printed string
	Noted   bool
}

// NotableColumns finds those of a stored schema.
func NotableColumns(stored *serial.Schema) (found []NotableColumn) {
	for _, column := range stored.Columns {
		declared, noted := withoutNote(column)
		if printed := asDoltPrints(declared.SQLType); printed != "" {
			found = append(found, NotableColumn{declared, printed, noted})
		}
	}
	return found
}

// StoredComment is the comment that gives the column its type, if Dolt declares it as Printed.
func (c NotableColumn) StoredComment() string { return withNote(c.Column).Comment }
