package guard

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// roleFor returns the role that a page of the HTTP port needs. Any that is not named here may
// show keys, memory or the cluster's layout.
func roleFor(path string) auth.Role {
	switch {
	case path == "/livez", path == "/readyz":
		return auth.Nobody
	case path == "/metrics":
		return auth.Monitor
	case strings.HasPrefix(path, "/"+api.Ledger_ServiceDesc.ServiceName+"/"):
		return auth.Client // The call must then pass Intercept.
	}
	return auth.Admin
}

func mayOpen(who *auth.Caller, path string) error {
	least := roleFor(path)
	if least == auth.Monitor && who.Rights != nil {
		return errors.New("permission denied: the metrics name keys that this certificate may not read: make one with 'leasekeeper cert create-monitor'")
	}
	return who.Has(least)
}

// ErrOutdated means that a connection's certificate would no longer pass a handshake.
var ErrOutdated = errors.New("the certificate has expired or been revoked, or its authority is no longer trusted")

// RevocationsLoaded must be called once, when the node has read its own list of revoked keys. Pages
// that need a certificate wait until then, or a revoked admin could open them at each restart.
func (g *Guard) RevocationsLoaded() { close(g.loaded) }

// BeginPage refuses an HTTP request, or returns it with its caller in its context.
func (g *Guard) BeginPage(r *http.Request) (*http.Request, error) {
	who, least, action := g.Identify(r.RemoteAddr, r.TLS), roleFor(r.URL.Path), r.Method+" "+r.URL.Path
	if g.keyring != nil && least != auth.Nobody {
		select {
		case <-g.loaded:
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
	}
	if least == auth.Admin || least == auth.Monitor {
		if err := g.awaitInformed(r.Context(), who, least); err != nil {
			return nil, err
		}
	}
	if err := g.refused(who, action, cmp.Or(g.CheckConnection(r.TLS), mayOpen(who, r.URL.Path))); err != nil {
		return nil, err
	}
	if least == auth.Admin {
		g.log.Count(recordOf(audit.Query, who, action, "", nil))
	}
	return r.WithContext(auth.WithCaller(r.Context(), who)), nil
}

// CheckConnection returns ErrOutdated once the certificate that a connection came with is no longer good.
func (g *Guard) CheckConnection(state *tls.ConnectionState) error {
	if leafOf(state) != nil && !g.keyring.Accepts(state.VerifiedChains) {
		return ErrOutdated
	}
	return nil
}
