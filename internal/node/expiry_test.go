package node

import (
	"io"
	"net/http"
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/net/certs"
)

func TestAnOpenHTTPConnectionLosesItsRightsWithItsCertificate(t *testing.T) {
	t.Parallel()
	ca, n, dir := newAuthority(t), newNode(t), t.TempDir()
	n.cfg.Certs = issue(t, ca, certs.Node)
	n.start()
	url, admin := "https://"+n.cfg.HTTP+"/metrics", value(certs.AdminDialing(issue(t, ca, certs.Admin)))
	eventually(t, func() error { return mentions(page(admin(), url), "200 OK") })

	value(ca.Issue(dir, certs.Identity{Role: certs.Monitor}, time.Now().Add(8*time.Second)))
	keepsAlive := &http.Client{Transport: &http.Transport{TLSClientConfig: value(certs.Load(dir, certs.Monitor, "")).Dialing()}}
	scrape := func() string {
		resp, err := keepsAlive.Get(url)
		if err != nil {
			return err.Error()
		}
		defer resp.Body.Close()
		return resp.Status + string(value(io.ReadAll(resp.Body)))
	}
	must(t, mentions(scrape(), "200 OK"))
	eventually(t, func() error {
		// The request is refused, or else the connection has been closed and the next handshake is.
		if got := scrape(); mentions(got, "tls: expired certificate") != nil {
			return mentions(got, "the certificate has expired")
		}
		return nil
	})
}
