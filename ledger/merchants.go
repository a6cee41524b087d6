package ledger

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"tallybrook.example/leasekeeper/client"
)

const (
	// merchantPageKeys is how many keys Merchants reads at a time. That finds several small
	// accounts in one read, and wastes little on a large one, whose other keys are skipped.
	merchantPageKeys = 256
	// listerReads is the most reads that one lister makes, one after another. A large account takes up to five.
	listerReads = 8
	// maxListers bounds the reads that one listing has in flight, and the pages that wait for its caller.
	maxListers = 64
)

// ledgerKey matches the start of a key that only a ledger has: the region, the merchant's number, and
// either one of the group's main names or one of the archive's. The region is the shortest that fits,
// since an archived ID may itself look like a merchant.
var ledgerKey = regexp.MustCompile(`^([^}]+?)/\{(\d{8})(?:\}/(?:balance$|currency$|e/|id/)|(~(?:e|id|stamped|declined)/))`)

// Merchants yields every merchant that has an account and whose keys start with prefix, such
// as "east/", in the order of their keys. It includes one whose balance is lost while entries
// remain, so that Reconcile can report it. It may miss one that is opened during the call.
func (l *Ledger) Merchants(ctx context.Context, prefix string) iter.Seq2[Merchant, error] {
	return l.merchantsIn(ctx, prefix, client.Prefix(prefix))
}

// MerchantsAfter is Merchants, from just after the given one.
func (l *Ledger) MerchantsAfter(ctx context.Context, prefix string, after Merchant) iter.Seq2[Merchant, error] {
	span := client.Prefix(prefix)
	span.Start = max(span.Start, client.Prefix(after.String()).End)
	return l.merchantsIn(ctx, prefix, span)
}

func (l *Ledger) merchantsIn(ctx context.Context, prefix string, span client.Span) iter.Seq2[Merchant, error] {
	return func(yield func(Merchant, error) bool) {
		for page := range l.merchantPages(ctx, prefix, span) {
			if page.err != nil {
				yield(Merchant{}, page.err)
				return
			}
			for _, m := range page.merchants {
				if !yield(m, nil) {
					return
				}
			}
		}
	}
}

// merchantPages reads ahead of its caller, since each read may take a round trip to another region.
// It adds listers only as the listing grows long, so a caller that stops early wastes few reads.
func (l *Ledger) merchantPages(ctx context.Context, prefix string, span client.Span) iter.Seq[merchantPage] {
	return func(yield func(merchantPage) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		start := func(parts ...client.Span) (started []lister) {
			for _, part := range parts {
				next := lister{part, make(chan merchantPage, listerReads)}
				running.Go(func() { next.run(ctx, l, prefix) })
				started = append(started, next)
			}
			return started
		}

		// The listers' spans are in order, and cover all that has yet to be yielded.
		for listers, reads := start(span), 0; len(listers) > 0; {
			first, rest := listers[0], listers[0].span
			for page := range first.pages {
				if !yield(page) || page.err != nil {
					return
				}
				rest, reads = page.rest, reads+1
			}
			if listers = listers[1:]; !isEmpty(rest) {
				parts := nextParts(first.span.Start, rest, min(reads/2, maxListers)-len(listers))
				listers = append(start(parts...), listers...)
			}
		}
	}
}

// lister reads the start of a span in the background. Its channel has room for all its pages, so it never waits for the caller.
type lister struct {
	span  client.Span
	pages chan merchantPage
}

// merchantPage is the result of one read.
type merchantPage struct {
	merchants []Merchant
	// archives has the parts of archives that the read has met and skipped, apart from their IDs.
	archives []client.Span
	// rest is what is left of the lister's span, and may be empty.
	rest client.Span
	err  error
}

func (r lister) run(ctx context.Context, l *Ledger, prefix string) {
	defer close(r.pages)
	page := merchantPage{rest: r.span}
	for reads := 0; reads < listerReads && page.err == nil && !isEmpty(page.rest); reads++ {
		page = l.readMerchants(ctx, prefix, page.rest)
		r.pages <- page
	}
}

func (l *Ledger) readMerchants(ctx context.Context, prefix string, span client.Span) merchantPage {
	found, err := l.scanOneRange(ctx, span, client.ScanOptions{MaxKeys: merchantPageKeys, KeysOnly: true})
	if err != nil {
		return merchantPage{err: err}
	}
	page := merchantPage{rest: span}
	for _, kv := range found.KeyValues {
		key := string(kv.Key)
		if key < page.rest.Start {
			continue
		}
		m, isAccount, next := merchantAt(key)
		switch page.rest.Start = next; {
		case !isAccount:
			if archive := ledgerKey.FindString(key); archive != "" && !archivedID.MatchString(archive) {
				page.archives = append(page.archives, client.Prefix(archive))
			}
		case m.showsUnder(prefix) || key == m.keys().of(currencyKey):
			page.merchants = append(page.merchants, m)
		case key < m.keys().of(currencyKey):
			page.rest.Start = m.keys().of(currencyKey)
		}
	}
	if found.Rest == nil {
		page.rest = emptySpan
	} else {
		page.rest.Start = max(page.rest.Start, found.Rest.Start)
	}
	return page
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
	m = matchedMerchant(match)
	return m, true, client.Prefix(m.String()).End
}

// checkListable refuses an account whose keys lie in another's archive, where no listing or trial balance looks.
// It guards the calls that can open one. Any that an earlier release opened can still be read, and emptied by a transfer.
func (m Merchant) checkListable() error {
	if !strings.Contains(m.Region, "~") {
		return nil
	}
	if _, isAccount, _ := merchantAt(m.keys().of(headKey)); !isAccount {
		return fmt.Errorf("%w: the region %.100q names a part of another account's archive", ErrInvalid, m.Region)
	}
	return nil
}

var (
	// currencyOfAccount matches the key of an account's currency.
	currencyOfAccount = regexp.MustCompile(`^([^}]+)/\{(\d{8})` + regexp.QuoteMeta(currencyKey) + `$`)
	// archivedID matches the keys that are key groups of their own whatever braces they have. No account could be opened among them.
	archivedID = regexp.MustCompile(`/\{\d{8}` + archiveIDs)
)

// eachMerchantInside visits the accounts with a currency that release 0.3 has opened in a part of an archive. It reads every key there.
func (l *Ledger) eachMerchantInside(ctx context.Context, archive client.Span, visit func(Merchant) error) error {
	for kv, err := range l.kv.All(ctx, archive, client.ScanOptions{KeysOnly: true}) {
		if err == nil && bytes.HasSuffix(kv.Key, []byte(currencyKey)) {
			if match := currencyOfAccount.FindStringSubmatch(string(kv.Key)); match != nil && !archivedID.MatchString(match[1]) {
				err = visit(matchedMerchant(match))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// matchedMerchant takes a match whose first groups are a region and a merchant's number.
func matchedMerchant(match []string) Merchant {
	number, _ := strconv.ParseUint(match[2], 10, 32) // It is eight digits.
	return Merchant{Region: match[1], Number: uint32(number)}
}
