package undo

import (
	"cmp"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// spread finds the refs to which others have brought the user's commits: by a merge or a copy, or by a branch or a tag.
type spread struct {
	// advances are the commits to which the user has moved a ref without force.
	advances map[chunk.Addr]bool
	// others has each live ref as the last other user left it.
	others map[string]othersChange
}

type othersChange struct {
	user   string
	target chunk.Addr
	// giver is who pointed the ref at one of the advances, unless it was rewritten since. That finds a
	// fast-forward too, which makes no commit.
	giver string
}

func (s *spread) note(c reflog.Change, user string, byOther bool) {
	if s.others == nil {
		*s = spread{advances: map[chunk.Addr]bool{}, others: map[string]othersChange{}}
	}
	switch name := c.Ref.Name; {
	case c.Ref.IsProperty():
	case byOther && c.Kind == reflog.Delete:
		delete(s.others, name)
	case byOther:
		change := othersChange{user: user, target: c.New}
		if s.advances[c.New] {
			change.giver = user
		} else if c.Kind == reflog.Move {
			change.giver = s.others[name].giver
		}
		s.others[name] = change
	case c.Kind == reflog.Move:
		s.advances[c.New] = true
	}
}

// gift says what the ref has of the user, whose share in its target is given, or is empty.
func (c othersChange) gift(s share) string {
	switch {
	case c.giver != "" || s.inHistory:
		return cmp.Or(c.giver, c.user) + " has given it a commit"
	case s.copier != "":
		return "it has " + s.copier + "'s squash, cherry-pick or amendment of a commit"
	}
	return ""
}
