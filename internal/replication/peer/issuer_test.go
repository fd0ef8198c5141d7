package peer

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAnIssuerCanMakeOnlyTransientReplicas(t *testing.T) {
	template := authorityTemplate("one")
	template.MaxPathLen, template.MaxPathLenZero = 0, true
	released, err := signNewKey(template, nil) // as `init` made it up to 5677a85
	require.NoError(t, err)
	authority, err := LoadAuthority(released)
	require.NoError(t, err)
	pair, err := authority.Issue(Identity{Name: "primary-1", Role: status.Primary})
	require.NoError(t, err)
	primary, err := NewCredentials(released.Cert, pair.Cert, pair.Key)
	require.NoError(t, err)
	issuer := primary.Keys().Issuer
	key, keyPEM, err := NewKey()
	require.NoError(t, err)

	for id, valid := range map[Identity]bool{
		{"one", "web.a", status.Replica}:     true,
		{"one", "replica-1", status.Replica}: false,
		{"one", "web.a", status.Relay}:       false,
		{"one", "web.a", status.Primary}:     false,
	} {
		cert, err := sign(nodeTemplate(id, nil), key.Public(), &issuer.signer)
		require.NoError(t, err)
		made, err := NewCredentials(released.Cert, append(cert, armor("CERTIFICATE", issuer.signer.Leaf.Raw)...), keyPEM)
		require.Equal(t, valid, err == nil, "%v: %v", id, err)
		claim := []byte("a report")
		err = primary.CheckVouched(id.Name, id.Role, claim, made.Vouch(claim))
		require.Equal(t, valid, err == nil, "%v: %v", id, err)
	}

	keys := primary.Keys()
	cert, err := (&Issuer{cluster: "one", signer: keys.Certificate}).Issue("web.a", key.Public())
	require.NoError(t, err)
	_, err = NewCredentials(released.Cert, cert, keyPEM)
	require.Error(t, err, "a node's own key is no issuer")

	for host, valid := range map[string]bool{"web.test": true, PrimaryHost: false} {
		cert, err := issuer.Issue("web.a", key.Public(), host)
		require.NoError(t, err)
		shown, err := tls.X509KeyPair(cert, keyPEM)
		require.NoError(t, err)
		client := x509.VerifyOptions{DNSName: host, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
		client.Roots.AppendCertsFromPEM(authority.Cert)
		client.Intermediates.AppendCertsFromPEM(cert)
		_, err = shown.Leaf.Verify(client)
		require.Equal(t, valid, err == nil, "%s: %v", host, err)
	}
}
