package serial

const foreignKeySlots = 15

// Action is what a foreign key does to child rows.
type Action uint8

// The referential actions.
const (
	ActionDefault Action = iota
	ActionCascade
	ActionNoAction
	ActionRestrict
	ActionSetNull
)

// ForeignKey is one entry of a DFKC message.
type ForeignKey struct {
	Name               string
	Child, Parent      ForeignKeyEnd
	OnUpdate, OnDelete Action
	NotValid           bool
	Match              uint8
}

// ForeignKeyEnd is the referring or the referred side of a foreign key.
type ForeignKeyEnd struct {
	Table, Index string
	// Tags name the columns. They are empty while the key is unresolved.
	Tags []uint64
	// Columns name the columns as they were declared.
	Columns []string
}

// DecodeForeignKeys reads a DFKC message. There is no encoder: a writer carries the message over by its address.
func DecodeForeignKeys(data []byte) ([]ForeignKey, error) {
	var r reader
	keys := readList(&r, r.openAs(KindForeignKeys, data), 0, foreignKeySlots, readForeignKey)
	return keys, r.err
}

func readForeignKey(r *reader, o object) ForeignKey {
	return ForeignKey{
		Name:     r.string(o, 0),
		Child:    ForeignKeyEnd{Table: r.string(o, 1), Index: r.string(o, 2), Tags: r.uint64s(o, 3), Columns: r.strings(o, 9)},
		Parent:   ForeignKeyEnd{Table: r.string(o, 4), Index: r.string(o, 5), Tags: r.uint64s(o, 6), Columns: r.strings(o, 10)},
		OnUpdate: Action(r.uint8(o, 7)), OnDelete: Action(r.uint8(o, 8)),
		NotValid: r.flag(o, 13), Match: r.uint8(o, 14),
	}
}
