package decision

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Like the users, a Record is kept in the names of refs of reflog.ClusterDatabase, one for each fact:
//
//	properties/decided/forgotten/NAME
//	properties/decided/mirror/DATABASE/PART/TEXT    a source is too long for one name, so it is cut into parts
//	properties/decided/stale/DATABASE/UNIX-TIME
//	properties/decided/bound/DATABASE/NANOSECONDS/UNIX-TIME
//	properties/decided/token/ID/UNIX-EXPIRY/MAKER/NODE/PASSWORD
//	properties/decided/joined/replicas
//	properties/decided/waiver/NAME/START/GRANTED
//	properties/decided/retention/VOTER@EPOCH/HOLD/MIN-HISTORY/LOG-BYTES
//
// Each field is escaped as in a URL's path. The refs' targets mean nothing. Each change renews versionRef.
const (
	factPrefix = reflog.PropertyPrefix + "decided/"
	versionRef = factPrefix + "version"

	forgottenFact = "forgotten"
	mirrorFact    = "mirror"
	staleFact     = "stale"
	boundFact     = "bound"
	tokenFact     = "token"
	joinedFact    = "joined"
	waiverFact    = "waiver"
	retentionFact = "retention"

	// partSize fits in a ref's name beside the longest name of a database, even if every byte must be escaped.
	partSize = 72
)

// fieldCounts includes the kind.
var fieldCounts = map[string]int{
	mirrorFact: 4, staleFact: 3, boundFact: 4,
	forgottenFact: 2, tokenFact: 6, joinedFact: 2, waiverFact: 4, retentionFact: 5,
}

func fact(fields ...string) string {
	for i, field := range fields {
		fields[i] = url.PathEscape(field)
	}
	return factPrefix + strings.Join(fields, "/")
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }

// facts returns the names of the refs that hold r, without versionRef.
func (r Record) facts() map[string]bool {
	facts := map[string]bool{}
	for _, name := range r.Forgotten {
		facts[fact(forgottenFact, name)] = true
	}
	for database, source := range r.Mirrors {
		for at := 0; at < len(source); at += partSize {
			part := source[at:min(at+partSize, len(source))]
			facts[fact(mirrorFact, database, fmt.Sprintf("%03d", at/partSize), part)] = true
		}
	}
	for database, synced := range r.Stale {
		facts[fact(staleFact, database, decimal(synced.Unix()))] = true
	}
	for database, b := range r.Bounds {
		facts[fact(boundFact, database, decimal(int64(b.MaxStaleness)), decimal(b.LostAt))] = true
	}
	for id, token := range r.Tokens {
		expiry, password := decimal(token.Expires.Unix()), decimal(int64(token.Password))
		facts[fact(tokenFact, id, expiry, token.Maker, token.Node, password)] = true
	}
	if r.Joined {
		facts[fact(joinedFact, "replicas")] = true
	}
	for name, waiver := range r.Waivers {
		facts[fact(waiverFact, name, decimal(int64(waiver.Start)), strconv.FormatBool(waiver.Granted))] = true
	}
	for voter, a := range r.asked {
		facts[fact(retentionFact, voter, decimal(a[hold]), decimal(a[minHistory]), decimal(a[logBytes]))] = true
	}
	return facts
}

// Read returns the record that refs hold.
func Read(refs reflog.Refs) (Record, error) {
	r := Record{
		Mirrors: map[string]string{}, Stale: map[string]time.Time{}, Tokens: map[string]Token{},
		Waivers: map[string]Waiver{}, Bounds: map[string]Bound{}, asked: map[string]amounts{},
	}
	for live, err := range refs.Refs(reflog.ClusterDatabase, factPrefix) {
		if err != nil {
			return Record{}, err
		}
		if live.Name == versionRef {
			r.InLog = true
		} else if err := r.take(live); err != nil {
			return Record{}, fmt.Errorf("read the decision of position %d: %w", live.Incarnation, err)
		}
	}
	slices.Sort(r.Forgotten) // escaping changes the order
	return r, nil
}

// Records remembers the record that was last read. It is safe for concurrent use.
type Records struct{ last atomic.Pointer[versioned] }

type versioned struct {
	version reflog.State
	Record
}

// At is Read, but costs the look-up of one ref while the record stays the same.
func (c *Records) At(refs reflog.Refs) (Record, error) {
	version, err := refs.Ref(reflog.Ref{Database: reflog.ClusterDatabase, Name: versionRef})
	if err != nil {
		return Record{}, err
	}
	if last := c.last.Load(); last != nil && last.version == version {
		return last.Record, nil
	}
	r, err := Read(refs)
	if err == nil {
		c.last.Store(&versioned{version, r})
	}
	return r, err
}

// take adds a fact. The parts of a mirror must come in order.
func (r *Record) take(live reflog.LiveRef) (err error) {
	fields := strings.Split(strings.TrimPrefix(live.Name, factPrefix), "/")
	if len(fields) != fieldCounts[fields[0]] {
		return errors.New("it is from a later release")
	}
	for i := range fields {
		if fields[i], err = url.PathUnescape(fields[i]); err != nil {
			return err
		}
	}
	number := func(field string) int64 {
		n, parseErr := strconv.ParseInt(field, 10, 64)
		err = errors.Join(err, parseErr)
		return n
	}
	switch key := fields[1]; fields[0] {
	case forgottenFact:
		r.Forgotten = append(r.Forgotten, key)
	case mirrorFact:
		r.Mirrors[key] += fields[3]
	case staleFact:
		r.Stale[key] = time.Unix(number(fields[2]), 0).UTC()
	case boundFact:
		r.Bounds[key] = Bound{MaxStaleness: time.Duration(number(fields[2])), LostAt: number(fields[3])}
	case tokenFact:
		r.Tokens[key] = Token{
			ID: key, Expires: time.Unix(number(fields[2]), 0).UTC(), Maker: fields[3], Node: fields[4],
			Password: uint32(number(fields[5])), Made: live.Incarnation,
		}
	case joinedFact:
		r.Joined = true
	case waiverFact:
		r.Waivers[key] = Waiver{Start: uint64(number(fields[2])), Granted: fields[3] == strconv.FormatBool(true)}
	case retentionFact:
		r.asked[key] = amounts{hold: number(fields[2]), minHistory: number(fields[3]), logBytes: number(fields[4])}
	}
	return err
}

// Blank returns a proposal that needs the chunks of filler, as every proposal of decisions does, and nothing more.
func Blank(filler chunk.Addr) *reflog.Proposal {
	return &reflog.Proposal{
		Database: reflog.ClusterDatabase, Scope: reflog.AnyDatabase,
		Updates: []reflog.Update{{Name: versionRef, Target: filler}},
	}
}

// Propose returns the proposal that makes refs hold r, with the request, the author and the filler of a Blank. The same
// arguments give the same proposal. It fails with reflog.ErrNoChange if they hold r already.
func (r Record) Propose(refs reflog.Refs, blank reflog.Proposal) (*reflog.Proposal, error) {
	if len(blank.Updates) != 1 {
		return nil, fmt.Errorf("%w: a decision has %d updates", reflog.ErrInvalid, len(blank.Updates))
	}
	filler, lacking := blank.Updates[0].Target, r.facts()
	updates := []reflog.Update{{Name: versionRef, Target: filler, Renew: true}}
	for live, err := range refs.Refs(reflog.ClusterDatabase, factPrefix) {
		switch {
		case err != nil:
			return nil, err
		case live.Name == versionRef:
			updates[0].Expect = live.State
		case lacking[live.Name]:
			delete(lacking, live.Name)
		default:
			updates = append(updates, reflog.Update{Name: live.Name, Expect: live.State})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(lacking)) {
		updates = append(updates, reflog.Update{Name: name, Target: filler})
	}
	if len(updates) == 1 {
		return nil, reflog.ErrNoChange
	}
	blank.Updates = updates
	return &blank, nil
}

// Inherited returns the forgotten names and mirrors that the log's first decision may have taken over from an earlier release.
// InLog is false for an event that is no decision.
func Inherited(first reflog.Event) (Record, error) {
	var facts []reflog.LiveRef
	for _, c := range first.Changes {
		if c.Ref.Database == reflog.ClusterDatabase && strings.HasPrefix(c.Ref.Name, factPrefix) {
			facts = append(facts, reflog.LiveRef{Ref: c.Ref})
		}
	}
	if first.User != "" && len(facts) == 2 { // versionRef, and what that user asked for
		return Record{InLog: true}, nil
	}
	r := Record{InLog: len(facts) > 0, Mirrors: map[string]string{}}
	for _, f := range facts {
		if strings.HasPrefix(f.Name, fact(forgottenFact, "")) || strings.HasPrefix(f.Name, fact(mirrorFact, "")) {
			if err := r.take(f); err != nil {
				return Record{}, err
			}
		}
	}
	return r, nil
}
