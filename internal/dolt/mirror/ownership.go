package mirror

import (
	"fmt"
	"strings"
)

// ownership is the primary group's record that a source owns a database, which nobody else may then write.
type ownership struct {
	source Source
	// follow is false while a command copies, and true once the leader is to go on by itself.
	follow bool
	// pause is why a mirror that follows waits for an operator, or empty.
	pause string
}

const (
	oncePrefix   = "once "
	followPrefix = "follow "
	pausedPrefix = "paused "
)

// record is the ownership as text. It includes the encrypted password, which a new leader needs.
func (c ownership) record() string {
	if c.pause != "" {
		return pausedPrefix + c.source.url.String() + " " + c.pause
	}
	if c.follow {
		return followPrefix + c.source.url.String()
	}
	return oncePrefix + c.source.url.String()
}

// Followed maps those of the recorded mirrors that go on by themselves to their sources, without credentials.
func Followed(records map[string]string) map[string]string {
	sources := map[string]string{}
	for database, record := range records {
		if c, err := parseOwnership(record); err == nil && c.follow && c.pause == "" {
			sources[database] = c.source.String()
		}
	}
	return sources
}

func parseOwnership(record string) (ownership, error) {
	text, follow := strings.CutPrefix(record, followPrefix)
	pause := ""
	if rest, paused := strings.CutPrefix(record, pausedPrefix); paused {
		text, pause, follow = strings.Cut(rest, " ")
	}
	source, err := ParseSource(strings.TrimPrefix(text, oncePrefix))
	if err != nil {
		err = fmt.Errorf("another release recorded this mirror: %w", err)
	}
	return ownership{source, follow, pause}, err
}
