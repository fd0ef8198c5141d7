package access

import (
	"fmt"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Edits tells what the changes of an event did to users, grants and protections. No result has a Hash.
func Edits(changes []reflog.Change) (edits []Edit) {
	// A new password or role deletes one fact and creates another about the same subject.
	type subject struct {
		ending  Action
		user    string
		pattern Pattern
	}
	index := map[subject]int{}
	for _, c := range changes {
		edit, ending := editOf(c.Ref)
		if ending == "" {
			continue
		}
		edit.Hash = ""
		if c.Kind == reflog.Delete {
			edit.Action = ending
		}
		about := subject{ending, edit.User, edit.Pattern}
		i, seen := index[about]
		switch {
		case !seen:
			index[about], edits = len(edits), append(edits, edit)
		case ending == RemoveUser:
			edits[i].Action = SetPassword
		case c.Kind != reflog.Delete:
			edits[i] = edit
		}
	}
	return edits
}

// editOf returns the edit that creates a fact, and the action that ends it. For any other ref both are zero.
func editOf(ref reflog.Ref) (_ Edit, ending Action) {
	if ref.Database != reflog.ClusterDatabase {
		return Edit{}, ""
	}
	if pattern, is := strings.CutPrefix(ref.Name, protectedPrefix); is {
		return Edit{Action: Protect, Pattern: Pattern(pattern)}, Unprotect
	}
	if fact, is := strings.CutPrefix(ref.Name, userPrefix); is {
		name, hash, _ := strings.Cut(fact, "/")
		return Edit{Action: AddUser, User: name, Hash: hash}, RemoveUser
	}
	if fact, is := strings.CutPrefix(ref.Name, grantPrefix); is {
		name, fact, _ := strings.Cut(fact, "/")
		role, pattern, _ := strings.Cut(fact, "/")
		granted := Role(max(slices.Index(roleNames, role), 0))
		return Edit{Action: Grant, User: name, Pattern: Pattern(pattern), Role: granted}, Revoke
	}
	return Edit{}, ""
}

// String tells an edit that has been made.
func (e Edit) String() string {
	switch e.Action {
	case AddUser:
		return fmt.Sprintf("user %s was added", e.User)
	case SetPassword:
		return fmt.Sprintf("user %s was given a new password", e.User)
	case RemoveUser:
		return fmt.Sprintf("user %s was removed", e.User)
	case Grant:
		return fmt.Sprintf("user %s was granted %s on %s", e.User, e.Role, e.Pattern)
	case Revoke:
		return fmt.Sprintf("user %s lost the grant of %s on %s", e.User, e.Role, e.Pattern)
	case Protect:
		return fmt.Sprintf("%s was protected", e.Pattern)
	case Unprotect:
		return fmt.Sprintf("%s lost its protection", e.Pattern)
	}
	return string(e.Action)
}
