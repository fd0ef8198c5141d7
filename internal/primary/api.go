// Package primary is the group of voters that makes the log's entries.
package primary

import (
	"context"
	"log/slog"
	"time"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/ledger"
	"github.com/relaychain/relaychain/internal/peer"
	"github.com/relaychain/relaychain/internal/replication"
	"github.com/relaychain/relaychain/internal/repo"
	"github.com/relaychain/relaychain/internal/status"
	"github.com/relaychain/relaychain/internal/store"
)

// Voter is a member of the group: the name in its certificate, and its peer address.
type Voter struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Settings are what an operator may change while a voter runs. Of the limits on the log, the leader's count.
type Settings struct {
	// Peers says where voters are reached, and overrides the addresses that the group has recorded. It makes nobody a
	// member. It may include this node.
	Peers []Voter
	// Writers says where SQL writes go, for followers' error messages.
	Writers          string
	Hold, MinHistory time.Duration
	// MaxLogBytes caps the retained log, whatever Hold and MinHistory say. Zero means no cap.
	MaxLogBytes int64
}

// Options configure a Group.
type Options struct {
	Settings
	Self        status.Self
	Credentials *peer.Credentials
	// Store must keep history, and have a SyncInterval.
	Store  *store.Store
	Format chunk.Format
	// Dir is the data directory. The Raft log is kept in its subdirectory "raft".
	Dir    string
	Logger *slog.Logger
}

// Group is one voter's part in the group. It implements repo.Node, repo.Mirrors and replication.Source.
type Group struct {
	repo.Node
	repo.Mirrors
	replication.Source
}

// Open reads the Raft log, leases what it needs, and adds the group's services to server. Call it before any collection.
func Open(opts Options, server *peer.Server) (*Group, error) { panic("pending") }

// Run takes part in the group until ctx ends, and closes the Raft log. It fails early only with store.ErrCorrupt:
// the directory must then be emptied, and is copied afresh from the other voters.
func (g *Group) Run(ctx context.Context) error { panic("pending") }

// Reconfigure takes effect at once.
func (g *Group) Reconfigure(settings Settings) { panic("pending") }

// Status is the node's account of itself.
func (g *Group) Status() status.Node { panic("pending") }

// Voters lists the members that this node knows of.
func (g *Group) Voters() []Voter { panic("pending") }

// Forget shuts a follower out and ends its hold.
func (g *Group) Forget(ctx context.Context, name string) error { panic("pending") }

// Readmit lets a forgotten name join again.
func (g *Group) Readmit(ctx context.Context, name string) error { panic("pending") }

// AddVoter adds a member, which votes once it has caught up. For an existing member it records the address.
func (g *Group) AddVoter(ctx context.Context, voter Voter) error { panic("pending") }

// ReplaceVoter adds a member that takes old's vote once it has caught up.
func (g *Group) ReplaceVoter(ctx context.Context, old string, voter Voter) error { panic("pending") }

// RemoveVoter takes a member out of the group.
func (g *Group) RemoveVoter(ctx context.Context, name string) error { panic("pending") }

// Bootstrap makes st, whose data directory is dir, one of the first voters of a group. Every one of voters must be
// bootstrapped with the same list and the same data. It refuses a directory that already has a Raft log.
func Bootstrap(ctx context.Context, st *store.Store, dir string, voters []Voter) error { panic("pending") }

// Promotion is a plan for starting a new epoch from one stopped node.
type Promotion struct {
	// Head is the last entry that the new epoch keeps.
	Head  ledger.Mark `json:"head"`
	Epoch uint64      `json:"epoch"`
	// Recovered counts entries that are in this voter's Raft log and not yet in its store. They are kept, after Head.
	Recovered int `json:"recovered"`
	// Floor is the position after which the new primary has the log. Followers below it are resynced.
	Floor ledger.Position `json:"floor"`
	// Dropped names the voters that lose their place.
	Dropped []string `json:"dropped"`
}

// PromoteOptions describe the node to promote.
type PromoteOptions struct {
	Store  *store.Store
	Format chunk.Format
	Dir    string
	Self   Voter
	// AboveEpoch is the highest epoch that any other node is known to have seen.
	AboveEpoch uint64
}

// PlanPromotion changes nothing.
func PlanPromotion(opts PromoteOptions) (Promotion, error) { panic("pending") }

// Promote begins a new epoch and makes the node the only voter. It returns the epoch's first entry.
func Promote(ctx context.Context, opts PromoteOptions) (ledger.Mark, error) { panic("pending") }
