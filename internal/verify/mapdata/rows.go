package mapdata

import "strconv"

// AppendRow appends one row as a line of tab-separated columns. No value needs quoting or escaping.
func (a Atlas) AppendRow(line []byte, t Table, key int64, revision Revision) []byte {
	line = appendNumber(line, key)
	line = appendNumber(line, int64(revision))
	line = append(a.AppendName(line, t, key, revision), '\t')
	d := a.dice(t, key, 0)
	if t == Places {
		line = a.appendPlace(line, &d, key)
	} else {
		line = a.appendRoad(line, &d)
	}
	return append(line, '\n')
}

// AppendName appends the name that a row has at a revision.
func (a Atlas) AppendName(text []byte, t Table, key int64, revision Revision) []byte {
	d := a.dice(t, key, uint64(revision)+1)
	text = append(d.appendWord(text), ' ')
	if t == Roads {
		return append(text, d.pick("Road", "Street", "Lane", "Way", "Avenue", "Close")...)
	}
	return d.appendWord(text)
}

func (a Atlas) appendPlace(line []byte, d *dice, key int64) []byte {
	line = append(line, d.pick("shop", "cafe", "school", "station", "park", "clinic", "hamlet", "fuel", "museum")...)
	line = appendNumber(append(line, '\t'), a.Tile(key))
	line = appendNumber(line, d.below(180e7)-90e7)
	line = appendNumber(line, d.below(360e7)-180e7)
	line = d.appendWord(append(line, "street="...))
	line = strconv.AppendInt(append(line, ";number="...), 1+d.below(400), 10)
	line = d.appendWord(append(line, ";town="...))
	line = strconv.AppendInt(append(line, ";phone=+"...), 1e10+d.below(9e10), 10)
	return d.appendCode(append(line, ";outline="...), 16+d.below(48))
}

func (a Atlas) appendRoad(line []byte, d *dice) []byte {
	line = append(line, d.pick("motorway", "trunk", "primary", "secondary", "residential", "service", "track")...)
	line = appendNumber(append(line, '\t'), d.below(a.Rows(Places)))
	line = appendNumber(line, d.below(a.Rows(Places)))
	line = appendNumber(line, 10+d.below(20_000))
	return d.appendCode(line, 40+d.below(720))
}

func appendNumber(line []byte, n int64) []byte { return append(strconv.AppendInt(line, n, 10), '\t') }

func (d *dice) pick(choices ...string) string { return choices[d.below(int64(len(choices)))] }

// appendWord appends a capitalised word of two to five syllables.
func (d *dice) appendWord(text []byte) []byte {
	const consonants, vowels = "bdfghklmnprstvwz", "aeiouaeo"
	start, bits := len(text), d.Uint64()
	for range 2 + bits>>62 {
		text = append(text, consonants[bits&15], vowels[bits>>4&7])
		bits >>= 7
	}
	text[start] -= 'a' - 'A'
	return text
}

// appendCode appends n characters of five random bits each, which compress about as an encoded polyline does.
func (d *dice) appendCode(text []byte, n int64) []byte {
	const alphabet, perDraw = "0123456789bcdefghjkmnpqrstuvwxyz", 12
	for ; n > 0; n -= perDraw {
		bits := d.Uint64()
		for range min(n, perDraw) {
			text = append(text, alphabet[bits&31])
			bits >>= 5
		}
	}
	return text
}
