package tuple

// IsInteger reports whether Number can read the field.
func (f FieldOrder) IsInteger() bool {
	switch f.Encoding {
	case Int8, Int16, Int32, Int64, Uint8, Uint16, Uint32, Uint64:
		return true
	default:
		return false
	}
}

// Number is an integer field's value, good enough to guess its place by: NULL is 0, and the largest values wrap round.
func (f FieldOrder) Number(field []byte) int64 {
	if f.Encoding.IsSigned() {
		return Int(field)
	}
	return int64(Uint(field))
}
