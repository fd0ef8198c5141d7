package decision

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"strings"
	"time"
)

// Retention is how much of the log one node's settings ask to keep.
type Retention struct {
	_                struct{} `cbor:",toarray"`
	Hold, MinHistory time.Duration
	// MaxLogBytes is zero for no cap.
	MaxLogBytes int64
}

// amounts is a Retention in which a higher number always keeps more.
type amounts [3]int64

// The indexes of amounts.
const (
	hold = iota
	minHistory
	logBytes
)

// withdrawn is an amount that no longer counts.
const withdrawn = -1

func (r Retention) amounts() amounts {
	return amounts{int64(r.Hold), int64(r.MinHistory), cmp.Or(r.MaxLogBytes, math.MaxInt64)}
}

func (a amounts) retention() Retention {
	r := Retention{Hold: time.Duration(a[hold]), MinHistory: time.Duration(a[minHistory])}
	if a[logBytes] != math.MaxInt64 {
		r.MaxLogBytes = a[logBytes]
	}
	return r
}

// longest returns the highest of each amount.
func longest(asked map[string]amounts, files map[string]Retention) amounts {
	most := amounts{withdrawn, withdrawn, withdrawn}
	raise := func(a amounts) {
		for i := range most {
			most[i] = max(most[i], a[i])
		}
	}
	for _, a := range asked {
		raise(a)
	}
	for _, file := range files {
		raise(file.amounts())
	}
	return most
}

func (a amounts) covers(other amounts) bool {
	return a[hold] >= other[hold] && a[minHistory] >= other[minHistory] && a[logBytes] >= other[logBytes]
}

// Covers reports whether r keeps all that other does.
func (r Retention) Covers(other Retention) bool { return r.amounts().covers(other.amounts()) }

// Unlike names the settings of r that differ from those of other, as a file has them.
func (r Retention) Unlike(other Retention) string {
	var settings []string
	if r.Hold != other.Hold {
		settings = append(settings, fmt.Sprintf("hold = %s", r.Hold))
	}
	if r.MinHistory != other.MinHistory {
		settings = append(settings, fmt.Sprintf("min_history = %s", r.MinHistory))
	}
	if r.MaxLogBytes != other.MaxLogBytes {
		settings = append(settings, fmt.Sprintf("max_log_bytes = %d", r.MaxLogBytes))
	}
	return strings.Join(settings, " and ")
}

// Kept returns what the cluster keeps: for each setting, the most that is on record or in the files of the voters that
// are in touch. There is at least one of those.
func (r Record) Kept(files map[string]Retention) Retention {
	return longest(r.asked, files).retention()
}

// HasRetention reports whether any voter's retention is on record.
func (r Record) HasRetention() bool { return len(r.asked) > 0 }

// Knows reports whether the retention of each of these voters is on record as it is.
func (r Record) Knows(files map[string]Retention) bool {
	for voter, file := range files {
		if r.asked[voter] != file.amounts() {
			return false
		}
	}
	return true
}

// setRetention records the files of the voters that are in touch. What the others asked for still counts, so neither an
// election nor a promotion shortens it, until an operator edits that setting in one of these files.
func (r *Record) setRetention(files map[string]Retention) {
	var edited [len(amounts{})]bool
	for voter, file := range files {
		before, known := r.asked[voter]
		r.asked[voter] = file.amounts()
		for i, amount := range file.amounts() {
			edited[i] = edited[i] || known && before[i] != withdrawn && before[i] != amount
		}
	}
	present := longest(nil, files)
	for voter, a := range maps.Clone(r.asked) {
		if _, inTouch := files[voter]; inTouch {
			continue
		}
		for i := range a {
			if edited[i] {
				a[i] = withdrawn
			}
		}
		r.asked[voter] = a
		if present.covers(a) {
			delete(r.asked, voter)
		}
	}
}
