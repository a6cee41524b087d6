package ledger

import (
	"context"
	"regexp"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/client"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// emptySpan has no keys. The zero Span has all of them.
var emptySpan = client.Span{Start: "\x00", End: "\x00"}

func isEmpty(span client.Span) bool { return span.End != "" && span.Start >= span.End }

// scanOneRange makes one request, so that its caller can share out the rest of the span. The client's
// Scan would go on through ranges that have too few keys to fill a page, with a round trip for each.
func (l *Ledger) scanOneRange(ctx context.Context, span client.Span, opts client.ScanOptions) (client.Page, error) {
	result, err := l.kv.Do(ctx, client.Batch{Then: []client.Op{client.Scan(span, opts)}})
	if err != nil {
		return client.Page{}, err
	}
	page := client.Page{KeyValues: result.Ops[0].Kvs}
	if resume := result.Ops[0].Resume; len(resume) > 0 {
		page.Rest = &client.Span{Start: string(resume), End: span.End}
	}
	return page, nil
}

// firstNumberForm matches a key up to the first merchant's number in it. That may be in the name of a region.
// The match has no closing brace, so a span that is divided at such a key never divides an account's key group.
var firstNumberForm = regexp.MustCompile(`^([^}]+?/\{)(\d{8})`)

// firstNumber returns the first merchant's number in key and the text before it, which is empty if there is no number.
func firstNumber(key string) (before string, number int64) {
	match := firstNumberForm.FindStringSubmatch(key)
	if match == nil {
		return "", 0
	}
	number, _ = strconv.ParseInt(match[2], 10, 64) // It is eight digits.
	return match[1], number
}

func withNumber(before string, number int64) string {
	return string(account.AppendPadded([]byte(before), number, merchantDigits))
}

// secondHalf divides rest by the first merchant's number in its start.
func secondHalf(rest client.Span) (_ client.Span, worthwhile bool) {
	before, first := firstNumber(rest.Start)
	if before == "" || account.IsNamed(before[:len(before)-len("/{")], 0) {
		return client.Span{}, false
	}
	end := int64(MaxMerchant)
	if digits, sameRegion := strings.CutPrefix(rest.End, before); sameRegion {
		// The end of a prefix, such as east/{0001, may have too few digits.
		if number, err := strconv.ParseUint((digits + "00000000")[:merchantDigits], 10, 32); err == nil {
			end = int64(number)
		}
	}
	half := client.Span{Start: withNumber(before, (first+end)/2), End: rest.End}
	return half, end >= first+2*leastShare && !isEmpty(half)
}

// nextParts divides rest into consecutive parts: at least one, and otherwise at most limit. A lister has
// just read from the key from up to rest. Each part but the last has half as many merchants' numbers as
// that lister passed, so that one lister is likely to finish it.
func nextParts(from string, rest client.Span, limit int) []client.Span {
	earlier, first := firstNumber(from)
	before, reached := firstNumber(rest.Start)
	if before != earlier || reached <= first {
		return []client.Span{rest}
	}
	var parts []client.Span
	step := (reached - first + 1) / 2
	for number := reached + step; number <= MaxMerchant && len(parts) < limit-1; number += step {
		later := client.Span{Start: withNumber(before, number), End: rest.End}
		if isEmpty(later) {
			break
		}
		parts, rest = append(parts, client.Span{Start: rest.Start, End: later.Start}), later
	}
	return append(parts, rest)
}
