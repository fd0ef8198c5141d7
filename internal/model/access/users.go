package access

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/bcrypt"

	"github.com/relaychain/relaychain/internal/base/tomlfile"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// maxHashing bounds the cores that checking passwords can take, and so that guessing can. A login with a password
	// that was already found right needs no hashing, and does not queue.
	maxHashing  = 2
	hashingWait = 5 * time.Second
	// maxPassword is where bcrypt stops reading.
	maxPassword = 72
	maxDigests  = 100
	// decoy is checked for unknown names, so that they take as long to refuse as wrong passwords.
	decoy = "$2a$10$AAAAAAAAAAAAAAAAAAAAAOAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
)

// Authenticator is what a server needs of Users.
type Authenticator interface {
	// Login checks a password. The function rights returns what the user may do at the moment of its call. It is cheap
	// enough for every statement, and at least as current as any view that was opened before the call.
	// It fails with ErrWrongLogin or ErrBusy.
	Login(name, password string) (rights func() *Rights, _ error)
}

// LoginFrom is Login for the client at an address.
func LoginFrom(users Authenticator, client, name, password string) (rights func() *Rights, _ error) {
	if u, ok := users.(*Users); ok && password == "" && u.MayOmitPassword != nil && !u.MayOmitPassword(client) {
		return nil, ErrWrongLogin
	}
	return users.Login(name, password)
}

// The reasons for which a login fails.
var (
	ErrWrongLogin = errors.New("the user or the password is wrong or missing")
	ErrBusy       = errors.New("too many passwords are waiting to be checked; try again")
)

// Users checks logins against the cluster's policy and the node's own users file. It is safe for concurrent use.
type Users struct {
	// MayOmitPassword, unless nil, picks the addresses from which LoginFrom takes an empty password. Set it before any login.
	MayOmitPassword func(client string) bool

	path     string
	exposed  bool
	accounts atomic.Pointer[map[string]*account]
	// unreadable is set while the file cannot be read.
	unreadable atomic.Bool
	// shutOuts counts the tries that have set it, before each takes the accounts away.
	shutOuts    atomic.Uint64
	read        func() *reading
	hashing     chan struct{}
	hashingWait time.Duration
}

// reading is what the node's data says of the users at one head.
type reading struct {
	at     reflog.Hash
	policy *Policy
	// lookalikes are the databases that no grant can name.
	lookalikes []string
}

func (u *Users) policy() *Policy { return u.read().policy }

type account struct {
	hash   string
	rights *Rights
	// known is a quick digest of the hash and the password, saved by the first login that had the right password.
	known atomic.Pointer[[sha256.Size]byte]
	// namesakes is the same for the password of the node's own account of this name, which is known to be wrong here.
	namesakes atomic.Pointer[[sha256.Size]byte]
}

// newAccount makes an account. It takes over the known password of an earlier account, which may be nil, so that the
// user's next login need not wait for bcrypt.
func newAccount(hash string, rights *Rights, earlier *account) *account {
	a := &account{hash: hash, rights: rights}
	if earlier != nil {
		a.known.Store(earlier.known.Load()) // it covers the hash, so it fits no other
		a.namesakes.Store(earlier.namesakes.Load())
	}
	return a
}

// Open reads the users file at path. With an empty path the one user is Root, without a password.
// exposed says that the node listens beyond loopback, where every user must have a password.
func Open(path string, exposed bool) (*Users, error) {
	u := &Users{path: path, exposed: exposed, hashing: make(chan struct{}, maxHashing), hashingWait: hashingWait}
	u.read = func() *reading { return &reading{policy: &Policy{}} }
	u.accounts.Store(&map[string]*account{})
	return u, u.takeUp()
}

// Reload reads the file again. If the file cannot be read, any of its users may have been removed, so none of them can
// log in until it can. If it has a mistake, no user is added or changed, but those whom it plainly leaves out are
// removed.
func (u *Users) Reload() error {
	err := u.takeUp()
	_, unreadable := errors.AsType[*fs.PathError](err)
	u.unreadable.Store(unreadable)
	if unreadable {
		u.shutOuts.Add(1)
		u.accounts.Store(&map[string]*account{})
		return fmt.Errorf("nobody can log in with the node's own accounts until the users file can be read: %w", err)
	}
	if err != nil {
		u.dropUnlisted()
	}
	return err
}

// ShutOut reports whether the file could not be read at the last try.
func (u *Users) ShutOut() bool { return u.unreadable.Load() }

// WatchShutOut returns a function that reports whether ShutOut has held at any time since this call.
func (u *Users) WatchShutOut() (hasHeld func() bool) {
	before := u.shutOuts.Load()
	heldAtFirst := u.ShutOut()
	return func() bool { return heldAtFirst || u.shutOuts.Load() != before }
}

// Follow lets the cluster's users log in, by the policy in the node's data. It calls head often, and open only when the
// head has moved. Call Follow before any login.
func (u *Users) Follow(head func() reflog.Head, open func() repo.View) {
	var policies Policies
	var last atomic.Pointer[reading]
	u.read = func() *reading {
		if known := last.Load(); known != nil && known.at == head().Hash {
			return known
		}
		view := open()
		defer view.Release()
		policy, err := policies.At(view)
		var databases []string
		if err == nil && len(policy.accounts) > 0 {
			databases, err = view.Databases()
		}
		if err != nil { // the refs are damaged, which the store reports
			return &reading{policy: &Policy{}}
		}
		now := &reading{view.Head().Hash, policy, lookalikes(databases)}
		last.Store(now)
		return now
	}
}

// dropUnlisted removes the accounts that a file with a mistake no longer has. If the file is valid TOML it goes by the
// names, and otherwise it looks for each name and hash in the text.
func (u *Users) dropUnlisted() {
	var document map[string]any
	syntaxErr := tomlfile.Read(u.path, &document)
	listed, _ := document["users"].(map[string]any)
	accounts := maps.Clone(*u.accounts.Load())
	if syntaxErr == nil {
		maps.DeleteFunc(accounts, func(name string, _ *account) bool { return listed[name] == nil })
	} else {
		text, _ := os.ReadFile(u.path) // if it cannot be read either, nobody stays
		text = tomlComment.ReplaceAll(text, nil)
		maps.DeleteFunc(accounts, func(name string, a *account) bool {
			return !bytes.Contains(text, []byte(name)) || !bytes.Contains(text, []byte(a.hash))
		})
	}
	u.accounts.Store(&accounts)
}

var tomlComment = regexp.MustCompile(`(?m)^\s*#.*$`)

func (u *Users) takeUp() error {
	file, err := RootOnly("")
	if u.path != "" {
		file, err = ReadFile(u.path)
	}
	if err != nil {
		return err
	}
	old, accounts := *u.accounts.Load(), map[string]*account{}
	for name, user := range file.Users {
		if u.exposed && user.Hash == "" {
			return fmt.Errorf("%s: user %q has no password, and this node listens beyond loopback; "+
				"set one with `relaychain user passwd`", u.path, name)
		}
		accounts[name] = newAccount(user.Hash, Holding(name, user.Role), old[name])
	}
	u.accounts.Store(&accounts)
	return nil
}

// Login implements Authenticator. If the cluster and the node both have the name, the cluster's account is tried first.
func (u *Users) Login(name, password string) (rights func() *Rights, _ error) {
	if u.inCluster(name) == nil && u.inFile(name) == nil {
		return nil, cmp.Or(u.check(&account{hash: decoy}, password), ErrWrongLogin)
	}
	refusal, clusters := ErrWrongLogin, u.inCluster(name)
	for _, found := range []*account{clusters, u.inFile(name)} {
		if found == nil || errors.Is(refusal, ErrBusy) {
			continue
		}
		if refusal = u.check(found, password); refusal == nil {
			if clusters != nil && found != clusters {
				clusters.namesakes.Store(new(clusters.quickDigest(password)))
			}
			return u.rightsOf(name, found), nil
		}
	}
	return nil, refusal
}

// rightsOf follows the rights of the account that a session has logged in with. An account that is imported stays the
// same account, so its sessions are the cluster's from then on.
func (u *Users) rightsOf(name string, first *account) func() *Rights {
	var session atomic.Pointer[account]
	session.Store(first)
	return func() *Rights {
		held, now := session.Load(), u.inCluster(name)
		if held.rights.Account == 0 {
			if now.isCopyOf(held) {
				held = now
				session.Store(held)
			} else {
				now = u.inFile(name)
			}
		}
		if now != nil && now.hash == held.hash && now.rights.Author == held.rights.Author {
			return now.rights.without(u.read().lookalikes)
		}
		// A write that was under way still names its author, so that the primary refuses it.
		return &Rights{Author: held.rights.Author}
	}
}

// IsOwnAdmin reports whether the node's own file has an admin with this name and password.
func (u *Users) IsOwnAdmin(name, password string) bool {
	a := u.inFile(name)
	return a != nil && a.rights.Role == Admin && u.check(a, password) == nil
}

func (u *Users) inCluster(name string) *account { return u.policy().accounts[name] }

// inFile passes over an account that was imported into the cluster, once its password has ended there.
func (u *Users) inFile(name string) *account {
	a := (*u.accounts.Load())[name]
	if a == nil || u.policy().hasEnded(name, a) {
		return nil
	}
	return a
}

// Own lists the names of the node's own accounts.
func (u *Users) Own() []string { return slices.Sorted(maps.Keys(*u.accounts.Load())) }

// Imported reports whether the cluster's account of a name is a copy of the node's own.
func (u *Users) Imported(name string) bool { return u.inCluster(name).isCopyOf(u.inFile(name)) }

// isCopyOf goes by the hash, whose salt no other account has. Either account may be nil.
func (a *account) isCopyOf(own *account) bool { return a != nil && own != nil && a.hash == own.hash }

// Works reports whether the node has an account of its own under a name, with which one can log in past the cluster's.
func (u *Users) Works(name string) bool { return u.inFile(name) != nil && !u.Imported(name) }

// Digests gives each of the node's own accounts a number, which changes with its role or its password. The accounts
// beyond maxDigests share one number, since every report of the node carries the result.
func (u *Users) Digests() map[string]uint32 {
	accounts, digests := *u.accounts.Load(), map[string]uint32{}
	for i, name := range slices.Sorted(maps.Keys(accounts)) {
		digest := crc32.ChecksumIEEE([]byte(name + accounts[name].rights.Role.String() + accounts[name].hash))
		if i >= maxDigests {
			name = "(others)"
		}
		digests[name] += digest
	}
	return digests
}

func (u *Users) check(a *account, password string) error {
	if a.hash == "" && password == "" {
		return nil
	}
	if a.hash == "" || password == "" || len(password) > maxPassword {
		return ErrWrongLogin
	}
	digest := a.quickDigest(password)
	if a.knows(digest) {
		return nil
	} else if isDigest(a.namesakes.Load(), digest) {
		return ErrWrongLogin
	}
	refusal := ErrBusy
	select {
	case u.hashing <- struct{}{}:
		// If many log in at once with the same password, only the first pays for bcrypt.
		if !a.knows(digest) && bcrypt.CompareHashAndPassword([]byte(a.hash), []byte(password)) == nil {
			a.known.Store(&digest)
		}
		<-u.hashing
		refusal = ErrWrongLogin
	case <-time.After(u.hashingWait):
	}
	if a.knows(digest) {
		return nil
	}
	return refusal
}

func (a *account) quickDigest(password string) [sha256.Size]byte {
	return sha256.Sum256([]byte(a.hash + password))
}

func (a *account) knows(digest [sha256.Size]byte) bool { return isDigest(a.known.Load(), digest) }

func isDigest(known *[sha256.Size]byte, digest [sha256.Size]byte) bool {
	return known != nil && subtle.ConstantTimeCompare(known[:], digest[:]) == 1
}
