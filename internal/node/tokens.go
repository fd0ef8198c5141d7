package node

import (
	"cmp"
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// A token is valid while it is in the log, has neither expired nor been revoked, and its maker could still make it.
// Those of earlier releases are not in the log, and name no maker.

const (
	maxTokenLifetime = 366 * 24 * time.Hour
	orphanInterval   = watchInterval / 4
	namesakesName    = "TOKEN-MAKERS"
)

func (i *instance) makeToken(r *http.Request, request httpapi.TokenRequest) (httpapi.IssuedToken, error) {
	cluster, err := i.clusterToJoin(r.Context())
	if err != nil {
		return httpapi.IssuedToken{}, err
	}
	_, err = upstreamsFor(cluster, request.Upstreams)
	if request.Lifetime < time.Second || request.Lifetime > maxTokenLifetime {
		err = errors.New("a token lasts from a second to a year")
	}
	if err != nil {
		return httpapi.IssuedToken{}, refusalOf(http.StatusBadRequest, err)
	}
	if err := i.needUsers(r.Context()); err != nil {
		return httpapi.IssuedToken{}, err
	}
	decided, head, err := i.latestDecisions(r.Context())
	if err != nil {
		return httpapi.IssuedToken{}, err
	}
	authority, _ := pem.Decode(i.credentials.Keys().Authority)
	token := httpapi.Token{
		ID: decision.NewTokenID(head), Expires: time.Now().Add(request.Lifetime).Round(time.Second).UTC(),
		Primaries: []string{i.Config().HTTP()}, Authority: authority.Bytes, Upstreams: request.Upstreams,
	}
	for _, m := range cluster.Nodes {
		if m.Role == status.Primary && m.HTTP != "" && m.Name != i.Config().Name {
			token.Primaries = append(token.Primaries, m.HTTP)
		}
	}
	if err := i.recordToken(r.Context(), token, decided); err != nil {
		return httpapi.IssuedToken{}, refusalOf(http.StatusServiceUnavailable, err)
	}
	return httpapi.IssuedToken{Token: token.Sign(i.credentials.GroupSecret), ID: token.ID, Expires: token.Expires}, nil
}

// needUsers fails if nobody could log in to a new replica, which gets no copy of this node's users file.
func (i *instance) needUsers(ctx context.Context) error {
	shown, err := i.showAccess(ctx)
	if err != nil || len(shown.Users) > 0 || i.passwordless() {
		return err
	}
	return refusalOf(http.StatusConflict, fmt.Errorf(
		"a replica that joins knows only the cluster's users, and there are none; "+
			"first run `relaychain user import --node %s DIR/users.toml`", i.Config().HTTP()))
}

// recordToken also clears away the tokens that have expired.
func (i *instance) recordToken(ctx context.Context, token httpapi.Token, decided decision.Record) error {
	author := httpapi.RightsOf(ctx).Author
	edit := decision.Edit{AddToken: &decision.Token{ID: token.ID, Expires: token.Expires, Maker: author.Name}, Joined: true}
	if author.Account == 0 {
		edit.AddToken.Node = i.Config().Name
		edit.AddToken.Password = i.users.OwnPassword(author.Name)
	}
	for id, earlier := range decided.Tokens {
		if time.Now().After(earlier.Expires) {
			edit.EndTokens = append(edit.EndTokens, id)
		}
	}
	return i.group.Decide(ctx, author, edit)
}

// latestDecisions includes all that were confirmed before the call, and so do the node's users afterwards.
func (i *instance) latestDecisions(ctx context.Context) (_ decision.Record, head reflog.Position, _ error) {
	if err := i.needGroup(); err != nil {
		return decision.Record{}, 0, refusalOf(http.StatusMisdirectedRequest, err)
	}
	mark, err := i.group.Prove(ctx)
	if err != nil {
		return decision.Record{}, 0, refusalOf(http.StatusServiceUnavailable, err)
	}
	return i.group.Decided(), mark.Position, nil
}

// makerMayStill reports whether a token's maker has been an admin ever since, with the same password. Of an account in
// another primary's file this node can only tell whether its own has such an admin too. That is enough while the other is a voter,
// which would end the token. Afterwards this node must have seen that admin's password while it was.
func (i *instance) makerMayStill(token decision.Token) bool {
	if token.Node != "" {
		namesake := i.namesake(token)
		return i.users.AdminWith(token.Maker, token.Password) ||
			token.Node != i.Config().Name && namesake != 0 && (i.isVoter(token.Node) || i.savedNamesakes()[token.ID] == namesake)
	}
	since, admin := i.users.AdminSince(token.Maker)
	return admin && since < token.Made
}

// namesake returns the digest of the password of this node's own admin with the name of a token's maker, or zero.
func (i *instance) namesake(token decision.Token) uint32 {
	if password := i.users.OwnPassword(token.Maker); i.users.AdminWith(token.Maker, password) {
		return password
	}
	return 0
}

func (i *instance) namesakesPath() string { return filepath.Join(i.Config().Data, namesakesName) }

// savedNamesakes has what this node first saw of its own account for each token of another primary's file. It is saved,
// since the file may change while the node is stopped.
func (i *instance) savedNamesakes() map[string]uint32 {
	namesakes := map[string]uint32{}
	if text, err := os.ReadFile(i.namesakesPath()); err == nil && json.Unmarshal(text, &namesakes) != nil {
		i.logger.Warn("the record of the tokens' makers is damaged", "path", i.namesakesPath())
	}
	return namesakes
}

func forbidden(format string, args ...any) error {
	return refusalOf(http.StatusForbidden, fmt.Errorf(format, args...))
}

// checkSignature checks what the token says of itself.
func (i *instance) checkSignature(token httpapi.Token) error {
	switch {
	case i.group == nil || !token.SignedWith(i.credentials.GroupSecret):
		return forbidden("the token was changed, or is not one of this node's primary group")
	case time.Now().After(token.Expires):
		return forbidden("the token expired at %s; make another", token.Expires.UTC().Format(time.RFC3339))
	}
	return nil
}

// checkValid checks what the cluster has decided of a token.
func (i *instance) checkValid(id string, decided decision.Record) error {
	switch recorded, known := decided.Tokens[id]; {
	case decided.Forgotten.Has(id):
		return forbidden("the token %s was revoked", id)
	case decision.IsUnrecorded(id):
		return nil
	case !known:
		return forbidden("the token %s has ended with its maker's rights, or with the restore of a backup; "+
			"make another", id)
	case i.makerMayStill(recorded):
		return nil
	case recorded.Node != i.Config().Name && i.isVoter(recorded.Node): // that one may still admit it
		return refusalOf(http.StatusConflict, fmt.Errorf("the maker of the token %s is no admin of %s",
			id, i.Config().Name))
	}
	return forbidden("the token %s has ended with its maker's rights; make another", id)
}

// listTokens returns the valid tokens, the oldest first.
func (i *instance) listTokens(r *http.Request) ([]decision.Token, error) {
	decided, _, err := i.latestDecisions(r.Context())
	valid := []decision.Token{}
	for id, token := range decided.Tokens {
		// Its own primary ends a token whose maker has left that one's file.
		elsewhere := token.Node != i.Config().Name && i.isVoter(token.Node)
		if !time.Now().After(token.Expires) && !decided.Forgotten.Has(id) && (elsewhere || i.makerMayStill(token)) {
			valid = append(valid, token)
		}
	}
	slices.SortFunc(valid, func(a, b decision.Token) int { return cmp.Compare(a.Made, b.Made) })
	return valid, err
}

// hasLeft is true only if the group confirms it. A node that is catching up may know a token sooner than its primary.
func (i *instance) hasLeft(ctx context.Context, name string) bool {
	if i.isVoter(name) {
		return false
	}
	_, err := i.group.Prove(ctx)
	return err == nil && !i.isVoter(name)
}

func (i *instance) isVoter(name string) bool {
	for _, voter := range i.group.Voters() {
		if voter.Name == name {
			return true
		}
	}
	return false
}

// endOrphanedTokens tells the log of the tokens whose makers have lost their rights in this node's own file, which no
// other node can see.
func (i *instance) endOrphanedTokens(ctx context.Context) {
	namesakes := i.savedNamesakes()
	for saved := maps.Clone(namesakes); parallel.Sleep(ctx, orphanInterval); {
		edit, wasShutOut := decision.Edit{Joined: true}, i.users.WatchShutOut()
		tokens := i.group.Decided().Tokens
		maps.DeleteFunc(namesakes, func(id string, _ uint32) bool { return tokens[id].ID == "" })
		for id, token := range tokens {
			own := token.Node == i.Config().Name
			if token.Node != "" && !own && namesakes[id] == 0 && i.makerMayStill(token) {
				namesakes[id] = i.namesake(token)
			}
			// What this node calls ended must end everywhere: nobody revokes it, and a later voter of that primary's name would revive it.
			hasEnded := token.Node != "" && !i.makerMayStill(token) && (own || i.hasLeft(ctx, token.Node))
			if hasEnded || namesakes[id] != 0 && !i.users.AdminWith(token.Maker, namesakes[id]) {
				edit.EndTokens = append(edit.EndTokens, id)
			}
		}
		if !maps.Equal(namesakes, saved) {
			if text, err := json.Marshal(namesakes); err == nil && atomicfile.Write(i.namesakesPath(), text, 0o600) == nil {
				saved = maps.Clone(namesakes)
			}
		}
		if edit.EndTokens == nil || wasShutOut() { // a file that cannot be read has removed nobody yet
			continue
		}
		if err := i.group.Decide(ctx, reflog.Author{}, edit); err != nil {
			i.logger.Debug("cannot end a token yet", "error", err)
		}
	}
}
