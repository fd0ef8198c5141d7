package mirror

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxListed is how many refs a message names.
const maxListed = 10

// ErrWouldLose refuses a copy that an operator has not agreed to.
var ErrWouldLose = errors.New("the copy would undo what the database has here, so nothing was changed")

// checkLosses refuses updates that delete a ref, take commits from one, or may bring a deleted one back.
func checkLosses(view repo.View, database string, updates []reflog.Update) error {
	if len(updates) == 0 {
		return nil
	}
	// What a dropped database had is no loss to a new one.
	if exists, err := ingest.Exists(view, database); err != nil || !exists {
		return err
	}
	past, err := readPast(view, database)
	if err != nil {
		return err
	}
	losses := slices.DeleteFunc(slices.Clone(updates), func(u reflog.Update) bool {
		return !drops(u) && !past.mayRevive(u)
	})
	if len(losses) == 0 {
		return nil
	}
	return fmt.Errorf("%w. It would:\n  %s", ErrWouldLose, listSome(describe(losses, past), "\n  "))
}

// drops reports whether an update deletes a ref or forces it.
func drops(u reflog.Update) bool { return u.Expect.Exists() && (u.Target.IsZero() || u.Force) }

// describe puts each loss into words. It names the commit that the ref has now, so that an operator can save it.
func describe(losses []reflog.Update, past past) []string {
	texts := make([]string, len(losses))
	for i, u := range losses {
		what := describeRef(u.Name)
		switch {
		case u.Target.IsZero():
			texts[i] = fmt.Sprintf("delete %s (at %s)", what, u.Expect.Target)
		case u.Expect.Exists():
			texts[i] = fmt.Sprintf("force %s from %s to %s", what, u.Expect.Target, u.Target)
		case past.revives(u):
			texts[i] = "bring back the deleted " + what
		default:
			texts[i] = fmt.Sprintf("create %s, which may have been deleted here before the oldest entry of the log", what)
		}
	}
	return texts
}

func describeRef(ref string) string {
	name, _ := refname.Short(ref)
	if refname.IsTag(ref) {
		return fmt.Sprintf("tag '%.100s'", name)
	}
	return fmt.Sprintf("branch '%.100s'", name)
}

func listSome(items []string, separator string) string {
	if len(items) > maxListed {
		items = append(items[:maxListed:maxListed], fmt.Sprintf("and %d more", len(items)-maxListed))
	}
	return strings.Join(items, separator)
}
