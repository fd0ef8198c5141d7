package tuple

// Under the Unicode collations, Dolt 2.7.8 and later pass over the characters that have no weight, and over trailing
// spaces where the collation pads. Earlier releases weigh them all, as Order does. A key that has any of them is odd.
// All releases put the other keys in the same order.

// isUnicode recognises those collations, which give the characters without weight one that is no more than a space's.
func (c *Collation) isUnicode() bool {
	const zeroWidthSpace = '\u200b'
	return c != nil && c.weight(zeroWidthSpace) <= c.ascii[' ']
}

// MayBeOdd reports whether some values of the field are odd.
func (f FieldOrder) MayBeOdd() bool { return f.Collation.isUnicode() }
