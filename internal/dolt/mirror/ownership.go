package mirror

import (
	"fmt"
	"strings"
)

// ownership is the primary group's record that a source owns a database, which nobody else may then write.
type ownership struct {
	source Source
	phase  phase
	// note is why a paused mirror waits for an operator. Of one that follows, it tells an operator's consent from the
	// record before it, so that no pause which was due under that record takes effect. Of a single copy it is the voter
	// that runs it, and a word that tells it from that voter's other copies.
	note string
}

// phase says who copies. It is the first word of the record.
type phase string

const (
	// once lasts while a command copies a database that was no mirror.
	once phase = "once"
	// adopting lasts until the leader's first copy for the mirrors setting. The database may have writes of its own.
	adopting  phase = "adopt"
	following phase = "follow"
	paused    phase = "paused"
)

// movedNote is the note of a mirror that adopts a new URL, and has followed another until then.
const movedNote = "moved"

// lasts reports whether the ownership holds until the mirror is stopped.
func (c ownership) lasts() bool { return c.phase == paused || c.leaderCopies() }

func (c ownership) leaderCopies() bool { return c.phase == adopting || c.phase == following }

// record is the ownership as text. It includes the encrypted password, which a new leader needs.
func (c ownership) record() string {
	return strings.TrimSuffix(fmt.Sprintf("%s %s %s", c.phase, c.source.url.String(), c.note), " ")
}

func parseOwnership(record string) (ownership, error) {
	word, rest, _ := strings.Cut(record, " ")
	text, note, _ := strings.Cut(rest, " ")
	source, err := ParseSource(text)
	c := ownership{source: source, phase: phase(word), note: note}
	if err == nil && c.phase != once && !c.lasts() {
		err = fmt.Errorf("%.20q is no known state", word)
	}
	if err != nil {
		return ownership{}, fmt.Errorf("another release recorded this mirror: %w", err)
	}
	return c, nil
}

// PauseInherited returns what a record of the log's first decision becomes in a backup of an earlier moment. Nothing says that the
// database had that source then, so it must not be overwritten unasked. The result is empty for a mirror that began with that decision.
func PauseInherited(record string) string {
	c, _ := parseOwnership(record)
	if c.phase != following && c.phase != paused {
		return ""
	}
	c.phase, c.note = paused, "the backup is of a moment before the upgrade, when the database may not have followed this source"
	return c.record()
}
