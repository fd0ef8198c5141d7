package access

import (
	"errors"
	"fmt"
	"time"
)

// Limits bound one user, on each node by itself. A zero field is no limit.
type Limits struct {
	// Connections counts those of SQL, requests for the change feed that are under way, and Dolt clients that have one.
	Connections int `json:"connections,omitempty"`
	// Running counts statements.
	Running int `json:"running,omitempty"`
	// Timeout bounds each statement.
	Timeout time.Duration `json:"timeout_ns,omitempty"`
}

// limitsForm is how the name of a fact ends.
const limitsForm = "%d/%d/%d"

func (l Limits) fact(user string) string {
	return limitPrefix + user + "/" + fmt.Sprintf(limitsForm, l.Connections, l.Running, l.Timeout)
}

func parseLimits(text string) (l Limits, err error) {
	_, err = fmt.Sscanf(text, limitsForm, &l.Connections, &l.Running, &l.Timeout)
	return l, err
}

// NewLimits changes some of a user's Limits. A nil field leaves that one as it is.
type NewLimits struct {
	Connections *int           `json:"connections,omitempty"`
	Running     *int           `json:"running,omitempty"`
	Timeout     *time.Duration `json:"timeout_ns,omitempty"`
}

func (n NewLimits) over(l Limits) Limits {
	if n.Connections != nil {
		l.Connections = *n.Connections
	}
	if n.Running != nil {
		l.Running = *n.Running
	}
	if n.Timeout != nil {
		l.Timeout = *n.Timeout
	}
	return l
}

func (n NewLimits) check() error {
	const most = 1_000_000
	switch l := n.over(Limits{}); {
	case n == NewLimits{}:
		return errors.New("give a limit on connections, on running statements or on their time; 0 takes one away")
	case min(l.Connections, l.Running) < 0 || max(l.Connections, l.Running) > most:
		return fmt.Errorf("a limit on connections or on running statements is from 1 to %d, or 0 for none", most)
	case l.Timeout != 0 && l.Timeout < time.Millisecond:
		return errors.New("a timeout is at least 1ms, or 0 for none")
	}
	return nil
}

// Limits returns those of the users who have any.
func (p *Policy) Limits() map[string]Limits {
	limits := map[string]Limits{}
	for name, a := range p.accounts {
		if a.rights.Limits != (Limits{}) {
			limits[name] = a.rights.Limits
		}
	}
	return limits
}
