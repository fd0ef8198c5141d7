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

// DecodeForeignKeys reads a DFKC message.
func DecodeForeignKeys(data []byte) ([]ForeignKey, error) {
	var r reader
	keys := readList(&r, r.openAs(KindForeignKeys, data), 0, foreignKeySlots, readForeignKey)
	return keys, r.err
}

func readForeignKey(r *reader, o object) ForeignKey {
	return ForeignKey{
		Name: r.string(o, 0),
		Child: ForeignKeyEnd{Table: r.string(o, 1), Index: r.string(o, 2), Tags: r.uint64s(o, 3),
			Columns: r.strings(o, 9)},
		Parent: ForeignKeyEnd{Table: r.string(o, 4), Index: r.string(o, 5), Tags: r.uint64s(o, 6),
			Columns: r.strings(o, 10)},
		OnUpdate: Action(r.uint8(o, 7)), OnDelete: Action(r.uint8(o, 8)),
		NotValid: r.flag(o, 13), Match: r.uint8(o, 14),
	}
}

// EncodeForeignKeys writes a DFKC message. Dolt keeps the keys in the order of their names.
func EncodeForeignKeys(keys []ForeignKey) []byte {
	b := newBuilder(256 * (1 + len(keys)))
	list := b.list(len(keys), func(i int) offset { return b.foreignKey(keys[i]) })
	b.StartObject(KindForeignKeys.slots())
	b.set(0, list)
	return b.finish(KindForeignKeys)
}

func (b builder) foreignKey(key ForeignKey) offset {
	parentColumns, childColumns := b.optionalStrings(key.Parent.Columns), b.optionalStrings(key.Child.Columns)
	parentTags, childTags := b.uint64s(key.Parent.Tags), b.uint64s(key.Child.Tags)
	parent, parentIndex := b.CreateString(key.Parent.Table), b.CreateString(key.Parent.Index)
	child, childIndex := b.CreateString(key.Child.Table), b.CreateString(key.Child.Index)
	name := b.CreateString(key.Name)
	b.StartObject(foreignKeySlots)
	for slot, field := range []offset{name, child, childIndex, childTags, parent, parentIndex, parentTags} {
		b.set(slot, field)
	}
	b.set(9, childColumns)
	b.set(10, parentColumns)
	b.PrependByteSlot(7, byte(key.OnUpdate), 0)
	b.PrependByteSlot(8, byte(key.OnDelete), 0)
	b.flag(13, key.NotValid)
	b.PrependByteSlot(14, key.Match, 0)
	return b.EndObject()
}

func (b builder) optionalStrings(values []string) offset {
	if len(values) == 0 {
		return 0
	}
	return b.list(len(values), func(i int) offset { return b.CreateString(values[i]) })
}

func (b builder) uint64s(values []uint64) offset {
	b.StartVector(8, len(values), 8)
	for i := len(values) - 1; i >= 0; i-- {
		b.PlaceUint64(values[i])
	}
	return b.EndVector(len(values))
}
