package batch

import (
	"slices"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// Targets returns spans with every key that b can change, whatever it reads. They may
// overlap or be empty, and share b's memory. b must have passed Check under Format1, and be no import.
func Targets(b *api.Batch) (spans []keys.Span) {
	only := func(key []byte) keys.Span { return keys.Span{Start: key, End: keys.Next(key)} }
	for _, op := range slices.Concat(b.ThenOps, b.ElseOps) {
		switch op := op.Op.(type) {
		case *api.Op_Put:
			if splices := op.Put.KeySplices; len(splices) > 0 {
				spans = append(spans, keys.Prefix(op.Put.Key[:splices[0].Offset]))
			} else {
				spans = append(spans, only(op.Put.Key))
			}
		case *api.Op_Add:
			spans = append(spans, only(op.Add.Key))
		case *api.Op_Delete:
			spans = append(spans, only(op.Delete.Key))
		case *api.Op_DeleteRange:
			spans = append(spans, keys.Span{Start: op.DeleteRange.Start, End: op.DeleteRange.End})
		case *api.Op_Batch:
			spans = append(spans, Targets(op.Batch)...)
		}
	}
	return spans
}
