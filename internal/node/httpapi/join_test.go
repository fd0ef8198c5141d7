package httpapi_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func FuzzOnlyTheSignedTokenPasses(f *testing.F) {
	secret := []byte("secret")
	signed := httpapi.Token{
		ID: "token.a", Expires: time.Unix(1e9, 0), Primaries: []string{"p:1"},
		Authority: []byte{1}, Upstreams: []string{"r"},
	}.Sign(secret)
	original, err := httpapi.ParseToken(signed)
	require.NoError(f, err)
	require.True(f, original.SignedWith(secret))
	for i := range signed {
		f.Add(signed[:i] + "A" + signed[i+1:])
	}
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := httpapi.ParseToken(text); err == nil && token.SignedWith(secret) {
			require.True(t, token.Expires.Equal(original.Expires))
			token.Expires = original.Expires
			require.Equal(t, original, token)
		}
	})
}
