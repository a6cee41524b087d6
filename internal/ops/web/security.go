package web

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tallybrook.example/leasekeeper/internal/net/certs"
)

// lesserRoles has the pages that show no key, no memory and no layout. All others need an
// admin's certificate.
var lesserRoles = map[string]certs.Role{"/metrics": certs.Monitor, "/livez": certs.Client, "/readyz": certs.Client}

func roleFor(path string) certs.Role {
	if strings.HasPrefix(path, LedgerPath) {
		return certs.Client
	}
	return cmp.Or(lesserRoles[path], certs.Admin)
}

// StartTLS is Start with mutual TLS. It also exports the certificates' expiry.
func (s *Server) StartTLS(listener net.Listener, keyring *certs.Keyring) {
	s.registry.MustRegister(keyringCollector{keyring})
	pages := s.http.Handler
	s.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !keyring.Accepts(r.TLS.VerifiedChains) {
			w.Header().Set("Connection", "close")
			http.Error(w, "the certificate has expired, or its authority is no longer trusted", http.StatusForbidden)
			return
		}
		if err := roleFor(r.URL.Path).Admit(*r.TLS); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		go cancelWithCertificate(ctx, cancel, keyring, r.TLS)
		pages.ServeHTTP(w, r.WithContext(ctx))
	})
	s.Start(tls.NewListener(listener, &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return keyring.Serving(certs.Monitor), nil },
	}))
}

// cancelWithCertificate ends a page that streams, such as the console's, once its reader would be refused.
func cancelWithCertificate(ctx context.Context, cancel func(), keyring *certs.Keyring, reader *tls.ConnectionState) {
	defer cancel()
	for keyring.Accepts(reader.VerifiedChains) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(certs.ReloadEvery):
		}
	}
}

var (
	expiryDesc = describe("certificate_expiry_timestamp_seconds", "When a certificate in use expires, in Unix time.", "certificate")
	staleDesc  = describe("certificate_reload_failing", "1 if the files cannot be loaded, so that older certificates are in use and a restart would fail.")
)

type keyringCollector struct{ *certs.Keyring }

func (c keyringCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c keyringCollector) Collect(out chan<- prometheus.Metric) {
	own, authority := c.Expires()
	out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, float64(own.Unix()), "node")
	out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, float64(authority.Unix()), "ca")
	out <- prometheus.MustNewConstMetric(staleDesc, prometheus.GaugeValue, truth(c.Stale()))
}
