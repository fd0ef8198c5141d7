package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A consumer's position moves past all that its query leaves out. So a query that can select nothing is refused, and
// one whose user gains or loses a grant is told.

func isPattern(name string) bool { return strings.Contains(name, "*") }

// checkNames refuses a selection that nothing could ever match.
func (q LogQuery) checkNames() (err error) {
	plain := strings.NewReplacer("*", "x") // a stand-in for each * lets the rules for names judge the rest
	if q.Database != "" {
		err = refname.CheckDatabase(plain.Replace(q.Database))
	}
	for _, ref := range q.Refs {
		name, _ := refname.Short(ref)
		err = cmp.Or(err, refname.Check(plain.Replace(name)))
	}
	if slices.ContainsFunc(q.Tables, isPattern) {
		err = errors.New("table takes no pattern; repeat it for each table")
	}
	if err != nil {
		return refusal(http.StatusBadRequest, "%v", err)
	}
	return nil
}

// fullRefNames treats a name as that of a branch, and a pattern as one of branches and tags, unless it starts with
// "refs/".
func fullRefNames(names []string) (full []string) {
	for _, name := range names {
		if full = append(full, fullRefName(name)); isPattern(name) && fullRefName(name) != name {
			full = append(full, refname.Tag(name))
		}
	}
	return full
}

func (q LogQuery) selectsAll() bool { return q.Database == "" && len(q.Refs) == 0 }

func (q LogQuery) selectsDatabase(database string) bool {
	return q.Database == "" || reflog.Pattern{Database: q.Database}.Matches(reflog.Ref{Database: database})
}

func (q LogQuery) selectsRef(ref string) bool {
	return len(q.Refs) == 0 || slices.ContainsFunc(q.Refs, func(pattern string) bool {
		return reflog.Pattern{Name: pattern}.Matches(reflog.Ref{Name: ref})
	})
}

// checkRights refuses a query that names what the user may not read. The answer is the same whether or not that exists.
func (q LogQuery) checkRights(rights *access.Rights) error {
	denied := func(what string) error {
		return refusal(http.StatusForbidden, "access denied: user '%s' may not read %s", rights.Name, what)
	}
	switch {
	case rights.Highest() < access.ReadOnly:
		return denied("anything")
	case q.Database == "" || isPattern(q.Database):
		return nil
	case rights.Within(q.Database) < access.ReadOnly:
		return denied(q.Database)
	}
	for _, name := range q.Refs {
		if ref := (reflog.Ref{Database: q.Database, Name: name}); !isPattern(name) && !rights.Reads(ref) {
			return denied(ref.String())
		}
	}
	return nil
}

// showAccess adds what an event did to the user's own grants. An admin who selects everything gets all edits of users
// and protections.
func (q LogQuery) showAccess(shown *Event, event reflog.Event, rights *access.Rights) {
	for _, edit := range access.Edits(event.Changes) {
		isGrant := edit.Action == access.Grant || edit.Action == access.Revoke
		// The entry that added the user cannot have come in the middle of that user's reading.
		own := isGrant && edit.User == rights.Name && event.Position != rights.Account
		if own || rights.Role == access.Admin && q.selectsAll() {
			shown.Access, shown.RightsChanged = append(shown.Access, edit), shown.RightsChanged || own
		}
	}
}
