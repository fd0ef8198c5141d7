package textorder

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// Stretch has the texts from Low to High, both included. If it is Endless, it has no High.
type Stretch struct {
	Low, High string
	Endless   bool
}

// maxExpandedDepth bounds the characters of a range's ends that narrow a search, since each may add stretches.
const maxExpandedDepth = 255

// Stretches returns stretches of the stored order that hold every text in a stretch of this order, and some others.
// They ascend, do not overlap, and go by no more than the first depth characters of a text.
//
// Without letters, the two orders agree about a text and an end of the range unless the text begins as the end does, and
// goes on with a character that has no weight, or several of which the first is the end's next. Each such start adds a
// stretch.
func (o Order) Stretches(wanted Stretch, depth int) []Stretch {
	if o.HasLetters() {
		return o.byFirstLetter(wanted, depth)
	}
	if o.expansions != nil {
		depth = min(depth, maxExpandedDepth)
	}
	low, high := o.Expand(wanted.Low), o.Expand(wanted.High)
	if o.pads {
		low, high = o.floor(low), high+string(o.heavierThanSpace())
	}
	main := Stretch{Low: firstRunes(low, depth), High: high, Endless: wanted.Endless}
	if cut := firstRunes(high, depth); utf8.RuneCountInString(cut) == depth && !wanted.Endless {
		main.High, main.Endless = o.pastAllWith(cut)
	}
	stretches := []Stretch{main}
	if o.expansions != nil {
		stretches = o.appendDetours(stretches, low, depth)
		if !wanted.Endless {
			stretches = o.appendDetours(stretches, high, depth)
		}
	}
	return o.joined(stretches)
}

// floor returns a text that, without padding, comes after none that padding puts at or after the given one.
func (o Order) floor(text string) string {
	if light := strings.IndexFunc(text, func(r rune) bool { return o.weight(r) < o.space }); light >= 0 {
		text = text[:light]
	}
	return o.trim(text)
}

func (o Order) heavierThanSpace() rune {
	r, _ := o.heavier(' ')
	return r
}

// heavier finds a character that comes soon after the given one in the stored order.
func (o Order) heavier(than rune) (_ rune, found bool) {
	weight := o.weight(than)
	if o.expansions != nil {
		ascending := o.expansions.ascending()
		i := sort.Search(len(ascending), func(i int) bool { return o.weight(ascending[i]) > weight })
		return ascending[min(i, len(ascending)-1)], i < len(ascending)
	}
	const neighbours = 16
	var best rune
	for _, span := range [][2]rune{{'!', utf8.RuneSelf}, {than, than + neighbours}} {
		for r := span[0]; r < span[1] && utf8.ValidRune(r); r++ {
			if o.weight(r) > weight && (!found || o.weight(r) < o.weight(best)) {
				best, found = r, true
			}
		}
	}
	return best, found
}

// pastAllWith returns a text, no longer than start, that is stored after all that begin with it.
func (o Order) pastAllWith(start string) (_ string, none bool) {
	for start != "" {
		last, size := utf8.DecodeLastRuneInString(start)
		start = start[:len(start)-size]
		if next, found := o.heavier(last); found {
			return start + string(next), false
		}
	}
	return "", true
}

func (o Order) appendDetours(stretches []Stretch, end string, depth int) []Stretch {
	add := func(start string, lightest, heaviest rune) {
		high, endless := o.pastAllWith(start + string(heaviest))
		stretches = append(stretches, Stretch{start + string(lightest), high, endless})
	}
	for at, count := 0, 0; count < depth; count++ {
		add(end[:at], weightless, weightless)
		if at == len(end) {
			break
		}
		r, size := utf8.DecodeRuneInString(end[at:])
		if outermost, expands := o.expansions.outermost[o.weight(r)]; expands {
			add(end[:at], outermost[0], outermost[1])
		}
		at += size
	}
	return stretches
}

func (o Order) joined(stretches []Stretch) (apart []Stretch) {
	slices.SortFunc(stretches, func(a, b Stretch) int { return o.compareStored(a.Low, b.Low) })
	for _, s := range stretches {
		last := len(apart) - 1
		switch {
		case last < 0 || !apart[last].Endless && o.compareStored(apart[last].High, s.Low) < 0:
			apart = append(apart, s)
		case !apart[last].Endless && (s.Endless || o.compareStored(apart[last].High, s.High) < 0):
			apart[last].High, apart[last].Endless = s.High, s.Endless
		}
	}
	return apart
}

func firstRunes(text string, count int) string {
	for at := range text {
		if count--; count < 0 {
			return text[:at]
		}
	}
	return text
}
