// Package httpapi is a node's HTTP interface, for operators, their tools and the change feed, and a client for it.
package httpapi

import (
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/sql/rowfeed"
	"github.com/relaychain/relaychain/internal/store"
)

// Status is the answer of /v1/status.
type Status struct {
	// Healthy means that no finding is a fault.
	Healthy  bool      `json:"healthy"`
	Findings []Finding `json:"findings"`
	// Node is the node that answered.
	Node status.Node `json:"node"`
	// Head is the last entry of the node that answered.
	Head reflog.Mark `json:"head,omitzero"`
	// Keeps says whose data that node holds, if not all. Only an admin is told, since it names databases and refs.
	Keeps reflog.Selection `json:"keeps,omitzero"`
	// Cluster is nil if the node cannot reach the leader; a finding then says why.
	Cluster *status.Cluster `json:"cluster"`
}

// Finding is a problem, and whose it is.
type Finding struct {
	// Node is empty for a problem of the whole cluster.
	Node string `json:"node,omitempty"`
	status.Problem
	// Fault is false for what is worth knowing but needs no action.
	Fault bool `json:"fault"`
	// Cause names another node, nearer to the primary, whose trouble would explain this one.
	Cause string `json:"cause,omitempty"`
}

// RefState is the answer of /v1/ref: what a name stands for at a position.
type RefState struct {
	Epoch    uint64          `json:"epoch"`
	Position reflog.Position `json:"position"`
	// Oldest is the position after which the node has the log.
	Oldest reflog.Position `json:"oldest"`
	Holes  reflog.Holes    `json:"holes,omitempty"`
	// Unproven is set if the node was told to serve without proof, and needed that.
	Unproven       bool `json:"unproven,omitempty"`
	DatabaseExists bool `json:"database_exists"`
	// Incarnation is zero if the ref does not exist.
	Incarnation reflog.Position `json:"incarnation"`
	Target      chunk.Addr      `json:"hash,omitzero"`
}

// LogQuery selects a page of the change feed.
type LogQuery struct {
	After reflog.Position
	// Epoch, if set, is that of the page that gave After. A position that a promotion has cut off is then refused.
	Epoch *uint64
	// Database and Refs, if set, leave out other changes. A ref without "refs/" is a branch.
	Database string
	Refs     []string
	// Rows asks for the rows that each move of a branch changed: in Tables, if any are named.
	Rows   bool
	Tables []string
	// Resume is that of the last page. It goes on inside the event that follows After.
	Resume string
	// Limit bounds the events; zero is the server's default.
	Limit int
	// Wait is how long to wait for a change, if there is none yet.
	Wait time.Duration
}

// LogPage is the answer of /v1/log.
type LogPage struct {
	Events []Event `json:"events"`
	// Next is the position to ask after next time.
	Next  reflog.Position `json:"next"`
	Epoch uint64          `json:"epoch"`
	// Resume is to be sent with Next. It is set if the event after Next has rows that no page has given yet.
	Resume string `json:"resume,omitempty"`
	// Position is the node's head, and Oldest the lowest position that it can continue from.
	Position reflog.Position `json:"position"`
	Oldest   reflog.Position `json:"oldest"`
	// Holes are the positions that promotions have skipped.
	Holes reflog.Holes `json:"holes,omitempty"`
	// Unproven says that the node is stale, and was told to serve anyway.
	Unproven bool `json:"unproven,omitempty"`
}

// Event is one entry of the log, or a resync that skipped from After to Position.
type Event struct {
	After    reflog.Position `json:"after"`
	Position reflog.Position `json:"position"`
	Resync   bool            `json:"resync,omitempty"`
	// RightsChanged marks a change of the reader's own grants, which decide what each page shows.
	RightsChanged bool `json:"rights_changed,omitempty"`
	// Gaps lists the mirrored databases whose sources may have made changes here that the log lacks.
	Gaps []string  `json:"gaps,omitempty"`
	Time time.Time `json:"time"`
	// User made the changes. It is empty if the cluster itself did, for a resync, and in entries of earlier releases.
	User    string   `json:"user,omitempty"`
	Changes []Change `json:"changes"`
	// Resume is set if this is only a part of the event. A query with it and with After gives the rest.
	Resume string `json:"resume,omitempty"`
}

// Change is reflog.Change as JSON. Kind is create, move, force or delete.
type Change struct {
	Database    string          `json:"database"`
	Ref         string          `json:"ref"`
	Incarnation reflog.Position `json:"incarnation"`
	Kind        string          `json:"kind"`
	Old         chunk.Addr      `json:"old_hash,omitzero"`
	New         chunk.Addr      `json:"new_hash,omitzero"`
	// Tables is set only if the query asks for rows.
	Tables []rowfeed.Table `json:"tables,omitempty"`
}

// Progress tells how far long work has come.
type Progress struct {
	Done  uint64 `json:"done"`
	Total uint64 `json:"total"`
}

// CollectRequest is the body of /v1/gc.
type CollectRequest struct {
	Full   bool `json:"full"`
	DryRun bool `json:"dry_run"`
}

// SeedRequest is the body of /v1/seed.
type SeedRequest struct {
	// Dir is an absolute path on the node's machine. It must be absent or empty.
	Dir string `json:"dir"`
	Moment
}

// Moment is a position or else a time. The zero Moment is the present.
type Moment struct {
	Position reflog.Position `json:"position,omitempty"`
	Time     time.Time       `json:"time,omitzero"`
}

// Seeded is the result of /v1/seed.
type Seeded struct {
	Dir string `json:"dir"`
	reflog.Mark
	// Outdated says why the copy may lack any number of confirmed changes.
	Outdated string `json:"outdated,omitempty"`
	// Partial means that the copy lacks data which its node read through from upstream.
	Partial bool `json:"partial,omitempty"`
	// Damage says what is wrong with the copy, and could not be repaired.
	Damage string `json:"damage,omitempty"`
}

// Judge takes in the result of the copy's check.
func (s *Seeded) Judge(verified store.Verified) {
	const shown = 3
	s.Partial, s.Damage = verified.Partial, strings.Join(verified.Problems[:min(shown, len(verified.Problems))], "; ")
}

// IsBackup reports whether a cluster can be restored from the copy.
func (s Seeded) IsBackup() bool { return !s.Partial && s.Damage == "" }

// ForgetRequest is the body of /v1/forget.
type ForgetRequest struct {
	// Name may be a pattern, such as "web-*".
	Name string `json:"name"`
	// Undo lets the name join again.
	Undo bool `json:"undo"`
}

// Forgotten is the result of /v1/forget.
type Forgotten struct {
	ForgetRequest
	// Names are those that matched.
	Names []string `json:"names"`
	// Patterns each stand for all the names of joined replicas that matched, whether the cluster lists them or not.
	Patterns []string `json:"patterns,omitempty"`
}

// VoterRequest is the body of /v1/voters. With both Add and Remove, the one replaces the other once it has caught up.
type VoterRequest struct {
	Add string `json:"add,omitempty"`
	// Address is the peer address of Add.
	Address string `json:"address,omitempty"`
	Remove  string `json:"remove,omitempty"`
}

// Lead is the body of /v1/lead, and its result.
type Lead struct {
	Leader string `json:"leader"`
}

// PromoteRequest is the body of /v1/promote. The node answers, and then restarts itself as the only voter.
type PromoteRequest struct {
	// AboveEpoch is the highest epoch that any node has seen. It is required, so a repeated order is refused.
	AboveEpoch *uint64 `json:"above_epoch"`
	// Plan asks only what the order would keep and lose.
	Plan bool `json:"plan,omitempty"`
	// Force carries out an order for which no other node was asked. One that has Shown needs none, since its sender has asked
	// them, and has judged the plan.
	Force bool `json:"force,omitempty"`
	// Sources are the peer addresses of the other nodes that answer, the most likely first. Shown has their last entries.
	Sources []string      `json:"sources,omitempty"`
	Shown   []reflog.Mark `json:"shown,omitempty"`
	// OnRelays is what the relays among them have of the history. It is not sent, since a primary knows the floor.
	OnRelays promotion.Stretch `json:"-"`
	// Floor is the highest that one of them has heard of. Nor is that sent.
	Floor reflog.Position `json:"-"`
	// Roles has the other nodes that the operator knows of, by name.
	Roles map[string]status.Role `json:"roles,omitempty"`
	// Unbounded names those of them that serve without proof.
	Unbounded []string `json:"serve_without_proof,omitempty"`
	// InDoubt is "keep", which is the default, or "aside".
	InDoubt promotion.InDoubt `json:"in_doubt,omitempty"`
	// Admit names the nodes that may join after the restore of a backup that cannot know who was forgotten.
	Admit []string `json:"admit,omitempty"`
	// Upstreams has the peer addresses that those list. It is not sent, since a running primary knows its group.
	Upstreams []string `json:"-"`
}

// Error is the body of every refusal.
type Error struct {
	// Status is the HTTP status code.
	Status  int    `json:"status"`
	Message string `json:"error"`
	// Oldest accompanies 410 Gone: the lowest position that the node can continue from.
	Oldest reflog.Position `json:"oldest,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// step is one line of the answer to an operation: any number with Progress, then one with Result or Error.
type step[Result any] struct {
	Progress *Progress `json:"progress,omitempty"`
	Result   *Result   `json:"result,omitempty"`
	Error    string    `json:"error,omitempty"`
	// Code goes with an Error that a command acts on.
	Code errorCode `json:"code,omitempty"`
}
