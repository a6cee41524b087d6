package certs

import (
	"crypto/x509"
	"net/url"
	"testing"
)

func TestAnotherIssuerMayNameAnAccountAsTheFlagDoes(t *testing.T) {
	for right, want := range map[string]string{"ledger-read:west/7": "west/{00000007}", "ledger-read:west/%7B00000007%7D": "west/{00000007}", "read:west/7": "west/7"} {
		grants, err := grantsOf(&x509.Certificate{URIs: []*url.URL{{Scheme: rightScheme, Opaque: right}}})
		if err != nil || grants[0].Prefix != want {
			t.Errorf("%s gave %v, %v", right, grants, err)
		}
	}
}
