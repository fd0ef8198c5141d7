package mirror

import (
	"fmt"
	"strings"
)

// claim is a source's hold on a database, as the primary group records it.
type claim struct {
	source Source
	// follow is false while a command copies, and true once the leader is to go on by itself.
	follow bool
}

const (
	oncePrefix   = "once "
	followPrefix = "follow "
)

// record includes the sealed password, which a new leader needs.
func (c claim) record() string {
	if c.follow {
		return followPrefix + c.source.url.String()
	}
	return oncePrefix + c.source.url.String()
}

func parseClaim(record string) (claim, error) {
	text, follow := strings.CutPrefix(record, followPrefix)
	source, err := ParseSource(strings.TrimPrefix(text, oncePrefix))
	if err != nil {
		err = fmt.Errorf("another release recorded this mirror: %w", err)
	}
	return claim{source, follow}, err
}
