package mirror

import (
	"fmt"
	"strings"
)

// ownership is the primary group's record that a source owns a database, which nobody else may then write.
type ownership struct {
	source Source
	phase  phase
	// pause is why a mirror waits for an operator.
	pause string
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

// lasts reports whether the ownership holds until the mirror is stopped.
func (c ownership) lasts() bool { return c.phase == paused || c.leaderCopies() }

func (c ownership) leaderCopies() bool { return c.phase == adopting || c.phase == following }

// record is the ownership as text. It includes the encrypted password, which a new leader needs.
func (c ownership) record() string {
	return strings.TrimSuffix(fmt.Sprintf("%s %s %s", c.phase, c.source.url.String(), c.pause), " ")
}

func parseOwnership(record string) (ownership, error) {
	word, rest, _ := strings.Cut(record, " ")
	text, pause, _ := strings.Cut(rest, " ")
	source, err := ParseSource(text)
	c := ownership{source: source, phase: phase(word), pause: pause}
	if err == nil && c.phase != once && !c.lasts() {
		err = fmt.Errorf("%.20q is no known state", word)
	}
	if err != nil {
		return ownership{}, fmt.Errorf("another release recorded this mirror: %w", err)
	}
	return c, nil
}
