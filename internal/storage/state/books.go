package state

import (
	"bytes"

	"tallybrook.example/leasekeeper/api"
)

// changeBooks evaluates an import that gives the range the terms of the ledger's books. Every later write is
// evaluated under them, whoever holds the lease. Repeating it changes nothing, so the request's ID is not kept.
func (e *Evaluator) changeBooks(terms *api.BooksTerms, out *Evaluation) {
	out.Command.Books = e.books.With(terms)
	out.Response.Result = &api.BatchResult{Succeeded: true, Results: []*api.OpResult{{Resume: bytes.Clone(e.desc.Span.End)}}}
}
