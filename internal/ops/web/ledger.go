package web

import "net/http"

// LedgerPath starts the path of each of the ledger's calls.
const LedgerPath = "/leasekeeper.v1.Ledger/"

// ServeLedger gives the ledger's calls to a handler, for as long as the node is Serving.
func (s *Server) ServeLedger(calls http.Handler) { s.ledger.Store(&calls) }

func (s *Server) ledgerCall(w http.ResponseWriter, r *http.Request) {
	if stage, calls := s.stage.Load(), s.ledger.Load(); stage.store == nil || calls == nil {
		http.Error(w, "this node is not serving: "+stage.why, http.StatusServiceUnavailable)
	} else {
		(*calls).ServeHTTP(w, r)
	}
}
