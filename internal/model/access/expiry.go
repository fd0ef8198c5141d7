package access

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

const (
	// maxExpiries bounds the rules, each of which has every voter list the branches that it selects.
	maxExpiries = 64
	minIdle     = time.Second
)

// Expiry is a standing rule: the branches that match are deleted once they have not moved for so long.
type Expiry struct {
	Pattern Pattern       `json:"pattern"`
	Idle    time.Duration `json:"idle_ns"`
}

func (e Expiry) fact() string { return fmt.Sprintf("%s%d/%s", expiryPrefix, e.Idle, e.Pattern) }

// parseExpiry takes a fact without its prefix.
func parseExpiry(fact string) (Expiry, error) {
	digits, pattern, _ := strings.Cut(fact, "/")
	idle, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return Expiry{}, fmt.Errorf("the expiry of %q: %w", pattern, err)
	}
	return Expiry{Pattern(pattern), time.Duration(idle)}, nil
}

// Expiry returns the rule that has this very pattern.
func (p *Policy) Expiry(pattern Pattern) (_ Expiry, exists bool) {
	for _, rule := range p.Expiries {
		if rule.Pattern == pattern {
			return rule, true
		}
	}
	return Expiry{}, false
}

func (p *Policy) checkExpiry(e Edit) error {
	switch _, exists := p.Expiry(e.Pattern); {
	case e.Action == Unexpire && !exists:
		return fmt.Errorf("no rule has the pattern %q; `relaychain expire` lists the rules", e.Pattern)
	case e.Action == Expire && e.Idle < minIdle:
		return fmt.Errorf("a branch must be idle for at least %s to expire, and not %s", minIdle, e.Idle)
	case !exists && len(p.Expiries) >= maxExpiries:
		return fmt.Errorf("%d patterns expire, which is the limit; use * to join some", maxExpiries)
	}
	return nil
}
