package state

import (
	"bytes"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
)

// changeBooks evaluates an import that gives the range the terms of the ledger's books. Every later write is
// evaluated under them, whoever holds the lease. Repeating it changes nothing, so the request's ID is not kept.
func (e *Evaluator) changeBooks(terms *api.BooksTerms, out *Evaluation) {
	// The sender has heard that the upgrade is final, which this node may not have. But a restore may go into a cluster where it is not.
	if e.Version != nil && e.Version.Stage().Floor < version.Books.Least() {
		out.Response.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: (&version.TooEarlyError{Feature: version.Books, Active: e.Version.Active()}).Error()}
		return
	}
	out.Command.Books = e.books.With(terms)
	out.Response.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Resume: bytes.Clone(e.desc.Span.End)}}}
}
