// Package decision is what a cluster has decided about itself, besides its users: which names are forgotten, which
// databases are mirrors, which tokens were made, and how much history is kept. Decisions are refs, so every node has
// them, and they outlast an election, a resync, a promotion and a restore. The package has no I/O and no clock.
package decision

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Limits on a Record. They bound the work of an edit, which compares all facts.
const (
	maxForgotten = 16384
	maxMirrors   = 4096
	maxTokens    = 4096
)

// ErrRefused is the answer to an edit that cannot be made. It comes wrapped, with the cause.
var ErrRefused = errors.New("refused")

// ErrMirrorChanged refuses a MirrorSwap. It comes with ErrRefused.
var ErrMirrorChanged = errors.New("the mirror was stopped or changed meanwhile")

// Record has the decisions at one position. It is never changed, and its zero value has none.
type Record struct {
	// InLog is false until the first decision. Until then the rest is empty, or is what an earlier release kept
	// outside the log.
	InLog     bool
	Forgotten Forgotten
	// Mirrors maps databases to their sources.
	Mirrors map[string]string
	// Stale has the mirrors that have lost their sources, with the time at which each was last known to equal its own.
	// That is the start of 1970 if nobody knows.
	Stale map[string]time.Time
	// Bounds has the mirrors that have one of their own.
	Bounds map[string]Bound
	// Tokens are by ID.
	Tokens map[string]Token
	// Joined says that replicas may have joined by tokens that are not among those.
	Joined bool
	// Waivers are by the replica's name. The roster's limit bounds them.
	Waivers map[string]Waiver

	asked map[string]amounts
}

// Token is what the cluster knows of a token. It is not enough to join with.
type Token struct {
	ID      string    `json:"id"`
	Expires time.Time `json:"expires"`
	Maker   string    `json:"maker"`
	// Node is the primary in whose own users file Maker is. It is empty for a user of the cluster.
	Node string `json:"node,omitempty"`
	// Password is the digest that Node had of that account's password.
	Password uint32 `json:"-" cbor:"Password"`
	// Made is the position of the entry that recorded the token.
	Made reflog.Position `json:"position"`
}

// Edit is one change of a Record. Names of databases are bytes, since CBOR refuses a text that is not UTF-8.
type Edit struct {
	// Forget and Readmit are entries of Forgotten.
	Forget  string      `cbor:",omitempty"`
	Readmit string      `cbor:",omitempty"`
	Mirror  *MirrorEdit `cbor:",omitempty"`
	Swap    *MirrorSwap `cbor:",omitempty"`
	Stale   *StaleEdit  `cbor:",omitempty"`
	Bound   *BoundEdit  `cbor:",omitempty"`
	Outage  *OutageEdit `cbor:",omitempty"`
	// AddToken is recorded, once EndTokens are gone.
	AddToken  *Token   `cbor:",omitempty"`
	EndTokens []string `cbor:",omitempty"`
	// Joined sets that of the Record, for good.
	Joined bool `cbor:",omitempty"`
	// Waivers replace those of their names, and nil ends one.
	Waivers map[string]*Waiver `cbor:",omitempty"`
	// Retention has the settings of all voters that are in touch, by name.
	Retention map[string]Retention `cbor:",omitempty"`
}

// Describe names for people the parts of an edit that an operator has asked for. A mirror's source may hold a password,
// and is left out.
func (e Edit) Describe() (changes []string) {
	if e.Forget != "" {
		changes = append(changes, "the forgetting of "+e.Forget)
	}
	if e.Readmit != "" {
		changes = append(changes, "the readmission of "+e.Readmit)
	}
	if e.Mirror != nil {
		changes = append(changes, "a change of the source of "+string(e.Mirror.Database))
	}
	if e.Swap != nil {
		changes = append(changes, "a change of the source of "+string(e.Swap.Database))
	}
	if e.Bound != nil {
		changes = append(changes, "a change of the max-staleness of "+string(e.Bound.Database))
	}
	if e.AddToken != nil {
		changes = append(changes, "the making of "+e.AddToken.ID)
	}
	for _, id := range e.EndTokens {
		changes = append(changes, "the end of "+id)
	}
	return changes
}

// MirrorEdit gives a database to a source, or takes it back if Source is empty.
type MirrorEdit struct{ Database, Source []byte }

// MirrorSwap is a MirrorEdit that is made only if the database's source is Old.
type MirrorSwap struct {
	MirrorEdit
	Old []byte
}

// AwaitsLog reports whether r has facts that an earlier release kept outside the log.
func (r Record) AwaitsLog() bool { return !r.InLog && len(r.Forgotten)+len(r.Mirrors) > 0 }

// AdmitsReplicas reports whether any may have joined by a token. Only the leader's roster has their names.
func (r Record) AdmitsReplicas() bool { return r.Joined || len(r.Tokens) > 0 }

// With returns the record that an edit makes of r. Its errors wrap ErrRefused.
func (r Record) With(e Edit) (Record, error) {
	r.Mirrors, r.Stale, r.Tokens, r.asked = clone(r.Mirrors), clone(r.Stale), clone(r.Tokens), clone(r.asked)
	r.Bounds = clone(r.Bounds)
	for _, id := range e.EndTokens {
		delete(r.Tokens, id)
	}
	r.Joined, r.Waivers = r.Joined || e.Joined, clone(r.Waivers)
	r.setWaivers(e.Waivers)
	var err error
	switch {
	case e.Forget != "":
		r.Forgotten, err = r.Forgotten.with(e.Forget)
	case e.Readmit != "":
		r.Forgotten, err = r.Forgotten.without(e.Readmit)
	case e.Mirror != nil:
		err = r.setMirror(string(e.Mirror.Database), string(e.Mirror.Source))
	case e.Swap != nil && r.Mirrors[string(e.Swap.Database)] != string(e.Swap.Old):
		err = ErrMirrorChanged
	case e.Swap != nil:
		err = r.setMirror(string(e.Swap.Database), string(e.Swap.Source))
	case e.Stale != nil:
		r.setStale(*e.Stale)
	case e.Bound != nil:
		err = r.setBound(*e.Bound)
	case e.Outage != nil:
		r.setOutage(*e.Outage)
	case e.AddToken != nil:
		err = r.addToken(*e.AddToken)
	case e.Retention != nil:
		r.setRetention(e.Retention)
	}
	if err != nil {
		return Record{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return r, nil
}

// clone never returns nil.
func clone[V any](m map[string]V) map[string]V { return maps.Collect(maps.All(m)) }

func (r *Record) setMirror(database, source string) error {
	switch {
	case source == "":
		delete(r.Mirrors, database)
		delete(r.Stale, database)
		delete(r.Bounds, database)
	case r.Mirrors[database] == "" && len(r.Mirrors) >= maxMirrors:
		return fmt.Errorf("%d databases are mirrors, which is the limit", maxMirrors)
	default:
		r.Mirrors[database] = source
	}
	return nil
}

func (r *Record) addToken(token Token) error {
	if len(r.Tokens) >= maxTokens {
		return fmt.Errorf("%d tokens have not expired, which is the limit; one token serves any number of machines",
			maxTokens)
	}
	r.Tokens[token.ID] = token
	return nil
}
