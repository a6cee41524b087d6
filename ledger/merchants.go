package ledger

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tallybrook.example/leasekeeper/client"
	groups "tallybrook.example/leasekeeper/internal/base/keys"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

const (
	// merchantPageKeys is how many keys Merchants reads at a time. That finds several small
	// accounts in one read, and wastes little on a large one, whose other keys are skipped.
	merchantPageKeys = 256
	// listerReads is the most reads that one lister makes, one after another. A large account takes up to five.
	listerReads = 8
	// maxListers bounds the reads that one listing has in flight, and the pages that wait for its caller.
	maxListers = 256
	// listersPerRange are added for each range that has been read to its end.
	listersPerRange = 8
	// excerptBytes is how much is read at a time if the values are wanted too.
	excerptBytes = 256 << 10
)

// Merchants yields every merchant that has an account and whose keys start with prefix, such
// as "east/", in the order of their keys. It includes one whose balance is lost while entries
// remain, so that Reconcile can report it. It may miss one that is opened during the call.
func (l *Ledger) Merchants(ctx context.Context, prefix string) iter.Seq2[Merchant, error] {
	return l.merchantsIn(ctx, prefix, client.Prefix(prefix))
}

// MerchantsAfter is Merchants, from just after the given one.
func (l *Ledger) MerchantsAfter(ctx context.Context, prefix string, after Merchant) iter.Seq2[Merchant, error] {
	return l.merchantsIn(ctx, prefix, spanAfter(prefix, after))
}

func spanAfter(prefix string, after Merchant) client.Span {
	span := client.Prefix(prefix)
	span.Start = max(span.Start, client.Prefix(after.String()).End)
	return span
}

func (l *Ledger) merchantsIn(ctx context.Context, prefix string, span client.Span) iter.Seq2[Merchant, error] {
	return func(yield func(Merchant, error) bool) {
		for page := range l.merchantPages(ctx, prefix, span, nil) {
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

// routes is the client's method.
type routes interface {
	RangeStarts(span client.Span, limit int) []string
}

// study looks at the accounts of one page, before that is yielded. Several calls may run at once.
type study func(ctx context.Context, page *merchantPage, x *excerpt)

// merchantPages reads ahead of its caller, since each read may take a round trip to another region.
// It adds listers only as the listing grows long, so a caller that stops early wastes few reads. look may be nil.
func (l *Ledger) merchantPages(ctx context.Context, prefix string, span client.Span, look study) iter.Seq[merchantPage] {
	return func(yield func(merchantPage) bool) {
		var running sync.WaitGroup
		defer running.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		start := func(parts ...client.Span) (started []lister) {
			for _, part := range parts {
				next := lister{part, make(chan merchantPage, listerReads)}
				running.Go(func() { next.run(ctx, l, prefix, look) })
				started = append(started, next)
			}
			return started
		}

		// The listers' spans and then later are in order, and cover all that has yet to be yielded.
		var listers []lister
		for later, reads, finished := span, 0, 0; ; {
			var ranges []client.Span
			ranges, later = l.nextRanges(later, min(1+listersPerRange*finished, maxListers)-len(listers))
			if listers = append(listers, start(ranges...)...); len(listers) == 0 {
				return
			}
			first, rest := listers[0], listers[0].span
			for page := range first.pages {
				if !yield(page) || page.err != nil {
					return
				}
				rest, reads = page.rest, reads+1
			}
			if listers = listers[1:]; isEmpty(rest) {
				finished++
			} else {
				listers = append(start(nextParts(first.span.Start, rest, min(reads/2, maxListers)-len(listers))...), listers...)
			}
		}
	}
}

// nextRanges cuts up to limit parts off the start of span. Each is one range, as far as the routes tell.
func (l *Ledger) nextRanges(span client.Span, limit int) (parts []client.Span, rest client.Span) {
	if limit < 1 || isEmpty(span) {
		return nil, span
	}
	if l.routes != nil {
		for _, start := range l.routes.RangeStarts(span, limit) {
			parts, span.Start = append(parts, client.Span{Start: span.Start, End: start}), start
		}
	}
	if len(parts) < limit {
		return append(parts, span), emptySpan
	}
	return parts, span
}

// lister reads the start of a span in the background. Its channel has room for all its pages, so it never waits for the caller.
type lister struct {
	span  client.Span
	pages chan merchantPage
}

// merchantPage is the result of one read.
type merchantPage struct {
	merchants []Merchant
	// whole has the positions of those of which the read has found every key. It is set only for a study.
	whole []int
	// studied has a place for each merchant, where the study puts its statement if it has read all its entries.
	studied []*Statement
	// archives has the parts of archives that the read has met and skipped, apart from their IDs.
	archives []client.Span
	// rest is what is left of the lister's span, and may be empty.
	rest client.Span
	err  error
}

func (r lister) run(ctx context.Context, l *Ledger, prefix string, look study) {
	defer close(r.pages)
	page := merchantPage{rest: r.span}
	for reads := 0; reads < listerReads && page.err == nil && !isEmpty(page.rest); reads++ {
		page = l.readMerchants(ctx, prefix, page.rest, look)
		r.pages <- page
	}
}

func (l *Ledger) readMerchants(ctx context.Context, prefix string, span client.Span, look study) merchantPage {
	opts := client.ScanOptions{MaxKeys: merchantPageKeys, KeysOnly: true}
	if look != nil {
		opts = client.ScanOptions{MaxBytes: excerptBytes}
	}
	scan, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Scan(span, opts)}})
	if err != nil {
		return merchantPage{err: err}
	}
	page, resume := merchantsAmong(scan.Ops[0].Kvs, prefix, span), string(scan.Ops[0].Resume)
	if resume == "" {
		page.rest = emptySpan
	} else {
		page.rest.Start = max(page.rest.Start, resume)
	}
	if look != nil {
		page.findWhole(span, resume)
		page.studied = make([]*Statement, len(page.merchants))
		look(ctx, &page, l.newExcerpt(scan))
	}
	return page
}

// findWhole takes the span that was read, and the key at which the read stopped, if any. An account that the read has
// only begun is left to the next, in which it may well fit.
func (page *merchantPage) findWhole(span client.Span, resume string) {
	if group := string(groups.Group([]byte(resume))); group > span.Start {
		if m, isAccount, _ := merchantAt(group + headKey[len("}"):]); isAccount && m.String() == group {
			page.merchants, page.rest.Start = slices.DeleteFunc(page.merchants, func(other Merchant) bool { return other == m }), group
		}
	}
	end := cmp.Or(resume, span.End)
	for i, m := range page.merchants {
		if group := client.Prefix(m.String()); group.Start >= span.Start && (end == "" || group.End <= end) {
			page.whole = append(page.whole, i)
		}
	}
}

// merchantsAmong takes the first keys of span.
func merchantsAmong(kvs []*client.KeyValue, prefix string, span client.Span) merchantPage {
	page := merchantPage{rest: span}
	for _, kv := range kvs {
		if string(kv.Key) < page.rest.Start {
			continue
		}
		key := string(kv.Key)
		m, isAccount, next := merchantAt(key)
		switch page.rest.Start = next; {
		case !isAccount:
			if archive, _ := account.Place(kv.Key); archive != nil && !archivedID.Match(archive) {
				// Other listers have the parts that are outside the span.
				page.archives = append(page.archives, client.Span{Start: key, End: min(next, cmp.Or(span.End, next))})
			}
		case m.showsUnder(prefix) || key == m.keys().of(currencyKey):
			page.merchants = append(page.merchants, m)
		case key < m.keys().of(currencyKey):
			page.rest.Start = m.keys().of(currencyKey)
		}
	}
	return page
}

// merchantAt returns the merchant whose account a key shows, if any, and the first key that could show another.
func merchantAt(key string) (m Merchant, isAccount bool, next string) {
	start, isAccount := account.Place([]byte(key))
	switch {
	case start == nil:
		return Merchant{}, false, key + "\x00"
	case isAccount:
		m = merchantOfGroup(start)
	}
	return m, isAccount, client.Prefix(string(start)).End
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
