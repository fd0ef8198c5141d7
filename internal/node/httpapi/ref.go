package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// fullRefName treats a name that does not start with "refs/" as the name of a branch.
func fullRefName(name string) string {
	if strings.HasPrefix(name, "refs/") {
		return name
	}
	return "refs/heads/" + name
}

// ref tells a ref that does not exist from one whose changes were pruned, which the change feed cannot.
// It matches names as the change feed does.
func (s *Server) ref(r *http.Request) (RefState, error) {
	database, name := r.URL.Query().Get("database"), r.URL.Query().Get("ref")
	if database == "" || name == "" {
		return RefState{}, refusal(http.StatusBadRequest, "database and ref are both required")
	}
	whole, rights, err := s.readUnfiltered(r.Context(), repo.Need{})
	if err != nil {
		return RefState{}, err
	}
	defer whole.Release()
	view := rights.Filter(whole)
	head := view.Head()
	answer := RefState{Epoch: head.Epoch.Number, Position: head.Position, Oldest: view.OldestEvent()}
	answer.Holes, answer.Unproven = head.Holes(), view.Unproven()
	databases, err := view.Databases()
	found := slices.IndexFunc(databases, func(other string) bool { return strings.EqualFold(other, database) })
	if err != nil || found < 0 {
		return answer, err
	}
	if node, mirrors := s.opts.Node.(repo.Mirroring); mirrors {
		unproven, err := node.CheckSource(whole, database, repo.Need{})
		if err != nil {
			return RefState{}, refusal(http.StatusServiceUnavailable, "%v", err)
		}
		answer.Unproven = answer.Unproven || unproven
	}
	state, err := view.Ref(reflog.Ref{Database: databases[found], Name: fullRefName(name)})
	answer.DatabaseExists, answer.Incarnation, answer.Target = true, state.Incarnation, state.Target
	return answer, err
}
