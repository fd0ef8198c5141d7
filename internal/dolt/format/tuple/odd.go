package tuple

// Under the Unicode collations, Dolt 2.7.8 and later pass over the characters that have no weight, and over trailing
// spaces where the collation pads. Earlier releases weigh them all, as Order does. A key that has any of them is odd.
// All releases put the other keys in the same order.

// isUnicode recognises those collations, which give the characters without weight one that is no more than a space's.
func (c *Collation) isUnicode() bool {
	const zeroWidthSpace = '\u200b'
	return c != nil && c.weight(zeroWidthSpace) <= c.ascii[' ']
}

// isOdd also holds for other characters as light as a space, such as a tab. That costs only time.
func (c *Collation) isOdd(text []byte) bool {
	if len(text) > 0 && text[len(text)-1] == ' ' {
		return true
	}
	for len(text) > 0 {
		weight, size := c.next(text)
		if weight <= c.ascii[' '] && text[0] != ' ' {
			return true
		}
		text = text[size:]
	}
	return false
}

// MayBeOdd reports whether some values of the field are odd.
func (f FieldOrder) MayBeOdd() bool { return f.Collation.isUnicode() }

// IsOdd reports whether releases of Dolt may disagree on the place of a key. It takes a text in a blob to be odd.
func (o Order) IsOdd(key []byte) bool {
	for i, f := range o {
		if f.Collation == nil {
			continue
		}
		if field := Tuple(key).Field(i); field != nil && f.MayBeOdd() {
			if text, blob, err := Content(f.Encoding, field); err != nil || !blob.IsZero() || f.Collation.isOdd(text) {
				return true
			}
		}
	}
	return false
}
