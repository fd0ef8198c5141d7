package remote

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	dataPrefix = "/dolt/v1/"
	// urlLifetime is how long a transfer may take to start.
	urlLifetime = time.Hour
)

// signer vouches for data URLs, since Dolt sends no credentials with them. Its key ends with the process.
type signer struct {
	key []byte
	// holders maps each account that was given a URL to the rights of its latest login.
	holders *sync.Map
}

func newSigner() signer { return signer{[]byte(rand.Text()), new(sync.Map)} }

// url returns an address that allows one method for urlLifetime, while the caller may read the same.
// Its parts come back through pathPart.
func (s signer) url(c *caller, method, kind string, parts ...string) string {
	path := dataPrefix + kind
	for _, part := range parts {
		// The dash keeps an empty part from vanishing.
		path += "/-" + base64.RawURLEncoding.EncodeToString([]byte(part))
	}
	rights := c.rights()
	holder := fmt.Sprintf("%s:%d", c.user, rights.Account)
	s.holders.Store(holder, c.rights)
	expires := strconv.FormatInt(time.Now().Add(urlLifetime).Unix(), 10)
	query := url.Values{"expires": {expires}, "holder": {holder}, "client": {c.address}}
	query.Set("signature", s.sign(method, path, query, rights))
	return c.origin + path + "?" + query.Encode()
}

func pathPart(r *http.Request, name string) string {
	// The path is signed, so this node encoded it.
	part, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(r.PathValue(name), "-"))
	return string(part)
}

func pathAddr(r *http.Request, name string) (addr chunk.Addr) {
	copy(addr[:], pathPart(r, name))
	return addr
}

func (s signer) sign(method, path string, query url.Values, rights *access.Rights) string {
	mac := hmac.New(sha256.New, s.key)
	fmt.Fprintf(mac, "%s %s %q %s %v", method, query.Get("expires"), query.Get("client"), path, rights.Author)
	if rights.Role < access.ReadOnly {
		fmt.Fprint(mac, rights.Role, rights.Grants)
	}
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// holder returns the rights of the user for whom a URL was signed, if it still holds.
func (s signer) holder(r *http.Request, now time.Time) (_ *access.Rights, allowed bool) {
	query := r.URL.Query()
	expires, err := strconv.ParseInt(query.Get("expires"), 10, 64)
	current, known := s.holders.Load(query.Get("holder"))
	if err != nil || now.Unix() > expires || !known {
		return nil, false
	}
	rights := current.(func() *access.Rights)()
	signature := s.sign(r.Method, r.URL.Path, query, rights)
	return rights, rights.Role != access.None && hmac.Equal([]byte(query.Get("signature")), []byte(signature))
}
