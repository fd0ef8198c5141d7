package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A consumer's position moves past all that its query leaves out. So a query that can select nothing is refused.

// checkNames refuses a selection that nothing could ever match.
func (q LogQuery) checkNames() (err error) {
	names := slices.Concat([]string{q.Database}, q.Refs, q.Tables)
	if slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "*") }) {
		return refusal(http.StatusBadRequest, "the log takes names and no patterns; a request may repeat ref and table")
	}
	if strings.Contains(q.Database, "/") {
		return refusal(http.StatusBadRequest, "database takes no revision; name the branch with ref")
	}
	for _, ref := range q.Refs {
		name, _ := refname.Short(ref)
		err = cmp.Or(err, refname.Check(name))
	}
	if err != nil {
		return refusal(http.StatusBadRequest, "%v", err)
	}
	return nil
}

// checkRights refuses a query that names what the user may not read. The answer is the same whether or not that exists.
func (q LogQuery) checkRights(rights *access.Rights) error {
	denied := func(what string) error {
		return refusal(http.StatusForbidden, "access denied: user '%s' may not read %s", rights.Name, what)
	}
	switch {
	case rights.Highest() < access.ReadOnly:
		return denied("anything")
	case q.Database == "":
		return nil
	case rights.Within(q.Database) < access.ReadOnly:
		return denied(q.Database)
	}
	for _, name := range q.Refs {
		if ref := (reflog.Ref{Database: q.Database, Name: name}); !rights.Reads(ref) {
			return denied(ref.String())
		}
	}
	return nil
}
