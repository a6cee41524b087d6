package ledger

import (
	"context"
	"iter"
	"regexp"
	"strconv"

	"tallybrook.example/leasekeeper/client"
)

// merchantPageKeys is how many keys Merchants reads at a time. That finds several small
// accounts in one read, and wastes little on a large one, whose other keys are skipped.
const merchantPageKeys = 256

// ledgerKey matches the start of a key that only a ledger has: the region, the merchant's number, and
// either one of the group's main names or one of the archive's. The region is the shortest that fits,
// since an archived ID may itself look like a merchant.
var ledgerKey = regexp.MustCompile(`^([^}]+?)/\{(\d{8})(?:\}/(?:balance$|currency$|e/|id/)|(~(?:e|id|stamped|declined)/))`)

// Merchants yields every merchant that has an account and whose keys start with prefix, such
// as "east/", in the order of their keys. It includes one whose balance is lost while entries
// remain, so that Reconcile can report it. It may miss one that is opened during the call.
func (l *Ledger) Merchants(ctx context.Context, prefix string) iter.Seq2[Merchant, error] {
	return l.merchantsIn(ctx, client.Prefix(prefix))
}

// MerchantsAfter is Merchants, from just after the given one.
func (l *Ledger) MerchantsAfter(ctx context.Context, prefix string, after Merchant) iter.Seq2[Merchant, error] {
	span := client.Prefix(prefix)
	span.Start = max(span.Start, client.Prefix(after.String()).End)
	return l.merchantsIn(ctx, span)
}

func (l *Ledger) merchantsIn(ctx context.Context, span client.Span) iter.Seq2[Merchant, error] {
	return func(yield func(Merchant, error) bool) {
		for rest := span; rest.End == "" || rest.Start < rest.End; {
			page, err := l.kv.Scan(ctx, rest, client.ScanOptions{MaxKeys: merchantPageKeys, KeysOnly: true})
			if err != nil {
				yield(Merchant{}, err)
				return
			}
			for _, kv := range page.KeyValues {
				if string(kv.Key) < rest.Start {
					continue
				}
				m, isAccount, next := merchantAt(string(kv.Key))
				if rest.Start = next; isAccount && !yield(m, nil) {
					return
				}
			}
			if page.Rest == nil {
				return
			}
			rest.Start = max(rest.Start, page.Rest.Start)
		}
	}
}

// merchantAt returns the merchant whose account a key shows, if any, and the first key that could show another.
func merchantAt(key string) (m Merchant, isAccount bool, next string) {
	match := ledgerKey.FindStringSubmatch(key)
	switch {
	case match == nil:
		return Merchant{}, false, key + "\x00"
	case match[3] != "":
		return Merchant{}, false, client.Prefix(match[0]).End
	}
	number, _ := strconv.ParseUint(match[2], 10, 32) // It is eight digits.
	m = Merchant{Region: match[1], Number: uint32(number)}
	return m, true, client.Prefix(m.String()).End
}
