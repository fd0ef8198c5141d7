package operate

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

const (
	// surveyPatience is how long a node has to answer. It exceeds a client's patience with a dial.
	surveyPatience = 10 * time.Second
	// planPatience is how long a voter that has answered may take to say what its Raft log holds.
	planPatience = time.Minute
)

// Survivor is what another node has, as far as it would say.
type Survivor struct {
	// Lacking means that it keeps only some refs, and so cannot be promoted.
	Lacking bool `json:"lacking,omitempty"`
	// Name is the address or path that was asked, if the node did not answer.
	Name     string          `json:"name"`
	Epoch    uint64          `json:"epoch"`
	Position reflog.Position `json:"position"`
	// Whole is the latest position at which the node had all the data that it keeps.
	Whole reflog.Position `json:"whole"`
	// Leader names the leader that the node still reaches.
	Leader string `json:"leader,omitempty"`
	Error  string `json:"error,omitempty"`
	// Unasked means that the node may well be running, and have more: it refused the question, or answered only a part.
	Unasked bool `json:"unasked,omitempty"`

	// asked is the HTTP address in its file, if the directory has one.
	asked string
	peer  string
	role  status.Role
	// keeps has all refs if the node does not say which it lacks.
	keeps reflog.Selection
	// unbounded says that it serves without proof.
	unbounded bool
	// refused says that it did not take the operator's account.
	refused bool
	// head is the last entry that it knows to be confirmed. A voter's Position also counts its writes in doubt.
	head reflog.Mark
	// doubtful is the entry that the last of those would be, or else head. log is where the Raft log ends.
	doubtful reflog.Mark
	log      consensus.LogEnd
	// electorates are those of promotion.Plan.
	electorates [][]string
	// oldest and floor are those of its status.
	oldest, floor reflog.Position
	isArchive     bool
	// followers are those in a voter's roster.
	followers map[string]string
	// upstreams are the peer addresses that a follower lists. running is node.Promotion.Running of a voter's plan.
	upstreams []string
	running   map[string]string
	// lacks, if it is set, asks whether those writes lead past another entry than a given one.
	lacks func(context.Context, reflog.Mark) bool
}

// Survey asks the nodes in dir, which may be empty, and those at addresses. The most advanced comes first. Each is asked
// with the first of logins that it takes, since a primary without a majority and a joined replica have none in common.
func Survey(ctx context.Context, dir provision.Dir, addresses []string, logins ...httpapi.Login) ([]Survivor, error) {
	survivors, targets := []Survivor{}, slices.Clone(addresses)
	for _, address := range addresses {
		survivors = append(survivors, Survivor{Name: address})
	}
	if dir != "" {
		names, err := dir.Names()
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			cfg, _ := config.Read(dir.Config(name)) // asking the node fails in the same way
			survivors = append(survivors, Survivor{
				Name: cmp.Or(cfg.Name, name), role: cfg.Role, asked: cfg.HTTP(), unbounded: cfg.ServeWithoutProof,
			})
			targets = append(targets, dir.Config(name))
		}
	}
	var asking sync.WaitGroup
	for i, target := range targets {
		asking.Go(func() {
			unasked := survivors[i]
			for _, login := range logins {
				survivors[i] = unasked
				if survivors[i].ask(ctx, target, login); !survivors[i].refused {
					return
				}
			}
		})
	}
	asking.Wait()
	slices.SortStableFunc(survivors, func(a, b Survivor) int { return b.compare(a) })
	return survivors, nil
}

func (s Survivor) compare(other Survivor) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Position, other.Position))
}

func (s *Survivor) ask(ctx context.Context, target string, login httpapi.Login) {
	client, err := Connect(target, login)
	if err != nil {
		s.Error, s.Unasked = err.Error(), true
		return
	}
	defer client.Close()
	brief, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	answer, err := client.Status(brief)
	if err != nil {
		s.Error, s.Unasked, s.refused = err.Error(), !s.isDown(err), refusesAccount(err)
		return
	}
	*s = survivorOf(answer)
	if s.role != status.Primary || s.Leader != "" {
		return
	}
	patient, cancel := context.WithTimeout(ctx, planPatience)
	defer cancel()
	plan, err := askPlan(patient, client, httpapi.PromoteRequest{})
	if err != nil {
		s.Error, s.Unasked = "its Raft log is unknown: "+err.Error(), true
		s.refused = refusesAccount(err)
		return
	}
	s.learn(plan.Plan)
	s.running = plan.Running
	s.lacks = func(ctx context.Context, entry reflog.Mark) bool { return logLacks(ctx, target, login, entry) }
}

func refusesAccount(err error) bool {
	refusal, answered := errors.AsType[*httpapi.Error](err)
	return answered && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden)
}

// isDown reports whether the failure of a question means that nothing takes the connection. A node that takes it and is
// silent may be busy or paused. Whatever else fails, such as a port that speaks another protocol, may be a slip of the
// operator's. So may a name that is unknown, unless it is from the node's own configuration, which also gave its role.
func (s *Survivor) isDown(err error) bool {
	if _, unknown := errors.AsType[*net.DNSError](err); unknown {
		return s.role != ""
	}
	failed, isNetwork := errors.AsType[*net.OpError](err)
	return isNetwork && failed.Op == "dial"
}

// learn takes what a node's own plan says that it has.
func (s *Survivor) learn(plan promotion.Plan) {
	s.Epoch, s.Position = plan.Head.Epoch.Number, plan.Head.Position
	s.head, s.doubtful, s.log, s.followers = plan.Confirmed, plan.Head, plan.Log, plan.Followers
	s.electorates = plan.Electorates
}

// logLacks is false unless a voter says so, since its writes may be confirmed ones.
func logLacks(ctx context.Context, target string, login httpapi.Login, entry reflog.Mark) bool {
	client, err := Connect(target, login)
	if err != nil {
		return false
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, planPatience)
	defer cancel()
	plan, err := askPlan(ctx, client, httpapi.PromoteRequest{Shown: []reflog.Mark{entry}})
	return err == nil && slices.Contains(plan.Foreign, entry)
}

// dropRefuted stops counting a voter's writes in doubt if another node shows that it was a deposed leader, or followed
// one: that node's log would win an election against it, or has a confirmed entry in the place of one of those writes.
// Whichever of them were committed, that node has too.
func (s *Survivor) dropRefuted(ctx context.Context, nodes []Survivor) {
	var confirmed reflog.Mark
	for _, other := range nodes {
		if s.log.Yields(other.log) {
			s.Position = s.head.Position
		}
		if other.head.Epoch.Number == s.Epoch && other.head.Position > confirmed.Position {
			confirmed = other.head
		}
	}
	among := s.head.Position < confirmed.Position && confirmed.Position <= s.Position
	if among && s.lacks != nil && s.lacks(ctx, confirmed) {
		s.Position = s.head.Position
	}
}

// supersedes reports whether s is a voter whose Raft log would win an election against another's, and has other writes.
func (s Survivor) supersedes(other Survivor) bool {
	return other.log.Yields(s.log) && s.doubtful != other.doubtful
}

func survivorOf(answer httpapi.Status) Survivor {
	n := answer.Node
	s := Survivor{
		Name: n.Name, Epoch: n.Epoch, Position: n.Position, Whole: n.Whole, Lacking: n.Partial,
		peer: n.Peer, role: n.Role, head: answer.Head, doubtful: answer.Head, keeps: answer.Keeps, unbounded: n.Unbounded,
		oldest: n.Oldest, floor: n.Floor, isArchive: n.Archive != nil,
	}
	for _, upstream := range n.Upstreams {
		s.upstreams = append(s.upstreams, upstream.Address)
	}
	if answer.Cluster == nil {
		return s
	}
	// Only the leader's own word counts. Other voters may lag, or be cut off from it.
	isBroken := func(f httpapi.Finding) bool {
		return f.Node == answer.Cluster.Leader &&
			(f.Kind == status.Contradicted || f.Kind == status.NoQuorum || f.Kind == primary.Unvouched)
	}
	if !slices.ContainsFunc(answer.Findings, isBroken) {
		s.Leader = answer.Cluster.Leader
	}
	return s
}

// withOverlooked marks the nodes that another has found running, and that did not answer or were not asked.
func withOverlooked(survivors []Survivor, self Survivor) []Survivor {
	running := map[string]string{}
	for _, s := range survivors {
		maps.Copy(running, s.running)
	}
	maps.Copy(running, self.running)
	delete(running, self.Name)
	for _, name := range slices.Sorted(maps.Keys(running)) {
		if slices.ContainsFunc(survivors, func(s Survivor) bool { return s.Name == name && (s.Error == "" || s.Unasked) }) {
			continue
		}
		i := slices.IndexFunc(survivors, func(s Survivor) bool { return s.Name == name })
		if i < 0 {
			i, survivors = len(survivors), append(survivors, Survivor{Name: name})
		}
		survivors[i].Unasked = true
		survivors[i].Error = "it answers other nodes at " + running[name] + ", so give its HTTP address as --survivor"
	}
	return survivors
}

// coverEveryMajority reports whether nodes has at least half of the latest group's voters. Every confirmed write is then in
// the Raft log of one of them, so no follower can have more.
//
// Only the log that would win an election says who the voters are. A membership that it lacks cannot be committed, since
// one of that half would have it.
func coverEveryMajority(nodes []Survivor) bool {
	var latest Survivor
	var epoch uint64
	for _, s := range nodes {
		epoch = max(epoch, s.Epoch)
		if !s.log.Group.IsZero() && (latest.log.Group.IsZero() || s.Epoch > latest.Epoch || latest.log.Yields(s.log) ||
			s.log == latest.log && len(s.electorates) > 0) {
			latest = s
		}
	}
	isUncovered := func(voters []string) bool {
		absent := slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
			return slices.ContainsFunc(nodes, func(s Survivor) bool {
				return s.Name == name && s.log.Group == latest.log.Group && len(s.electorates) > 0
			})
		})
		return len(voters) == 0 || 2*len(absent) > len(voters)
	}
	return latest.Epoch == epoch && len(latest.electorates) > 0 && !slices.ContainsFunc(latest.electorates, isUncovered)
}

// unnamed lists the followers that a voter among nodes knows of, and that are not among them. One that joined with a
// token is in no directory. One that was silent at another address than it last reported has not been asked either.
func unnamed(nodes []Survivor) (missed []string) {
	followers, named := map[string]string{}, map[string]bool{}
	for _, s := range nodes {
		maps.Copy(followers, s.followers)
	}
	for _, s := range nodes {
		if address := followers[s.Name]; s.Error == "" || address == "" || address == s.asked {
			named[s.Name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(followers)) {
		switch address := followers[name]; {
		case named[name], address != "" && named[address]:
		case address != "":
			missed = append(missed, name+" at "+address)
		default:
			missed = append(missed, name)
		}
	}
	return missed
}
