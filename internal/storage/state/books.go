package state

import (
	"bytes"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/version"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// changeBooks evaluates an import that gives the range the terms of the ledger's books. Every later write is
// evaluated under them, whoever holds the lease. Repeating it changes nothing, so the request's ID is not kept.
func (e *Evaluator) changeBooks(terms *api.BooksTerms, out *Evaluation) {
	// The sender has heard that the upgrade is final, which this node may not have. But a restore may go into a cluster where it is not.
	if e.Version != nil && e.Version.Stage().Floor < version.Books.Least() {
		out.Response.Error = &api.Error{Code: api.Code_CODE_INVALID, Message: (&version.TooEarlyError{Feature: version.Books, Active: e.Version.Active()}).Error()}
		return
	}
	books := e.books.With(terms)
	if *books != (account.Books{}) {
		out.Command.Books = books
	}
	result := &api.OpResult{Resume: bytes.Clone(e.desc.Span.End), Reply: &api.LedgerReply{Books: books.Terms()}}
	out.Response.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{result}}
}
