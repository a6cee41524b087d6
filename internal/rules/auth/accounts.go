package auth

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallybrook.example/leasekeeper/api"
)

// MayUseAccounts returns an error unless the caller has the right to every account that a call
// to the ledger's service names. A call that names none is about all the accounts with its
// prefix, or about all that there are.
func (c *Caller) MayUseAccounts(class Class, req proto.Message) error {
	if err := c.Has(Client); err != nil || c.Rights == nil {
		return err
	}
	// Whoever has the right to an account's keys could do the same without the service.
	right, raw := LedgerWrite, Write
	if class == ReadsLedger {
		right, raw = LedgerRead, Read
	}
	accounts := accountsIn(req.ProtoReflect(), nil)
	for _, account := range accounts {
		stem := stemOf(account.GetRegion(), uint64(account.GetNumber()))
		group, archive := []byte(stem+"}"), []byte(stem+"~")
		hasKeys := c.Rights.hasPrefix(raw, group) && c.Rights.hasPrefix(raw, archive)
		// A region with a brace could put the account's keys inside another account's archive.
		hasAccount := c.Rights.hasPrefix(right, group) && !strings.ContainsAny(account.GetRegion(), "{}")
		if !hasKeys && !hasAccount {
			return c.lacks(right, fmt.Sprintf("the account %.200q", fmt.Sprintf("%s/%d", account.GetRegion(), account.GetNumber())))
		}
	}
	var prefix []byte
	if listing, ok := req.(interface{ GetPrefix() string }); ok {
		prefix = []byte(listing.GetPrefix())
	} else if len(accounts) > 0 {
		return nil
	}
	if !c.Rights.hasPrefix(raw, prefix) && !c.Rights.hasPrefix(right, prefix) {
		return c.lacks(right, fmt.Sprintf("every account that starts with %.200q", prefix))
	}
	return nil
}

// stemOf returns what all the keys of an account start with, as docs/formats.md gives it.
func stemOf(region string, number uint64) string { return fmt.Sprintf("%s/{%08d", region, number) }

// accountsIn appends every account that a message names at any depth, so that no new field can be overlooked.
func accountsIn(m protoreflect.Message, found []*api.Merchant) []*api.Merchant {
	if account, ok := m.Interface().(*api.Merchant); ok {
		return append(found, account)
	}
	for field, value := range m.Range {
		switch {
		case field.IsMap():
			for _, item := range value.Map().Range {
				if field.MapValue().Message() != nil {
					found = accountsIn(item.Message(), found)
				}
			}
		case field.Message() == nil:
		case field.IsList():
			for i := range value.List().Len() {
				found = accountsIn(value.List().Get(i).Message(), found)
			}
		default:
			found = accountsIn(value.Message(), found)
		}
	}
	return found
}

var (
	accountName = regexp.MustCompile(`^([^}]+)/([0-9]{1,8})$`)
	// groupPrefix matches all that an account's key group can start with.
	groupPrefix = regexp.MustCompile(`^([^}]*|[^}]+/\{[0-9]{8}\})$`)
)

// ParseGrant returns the grant that an operator means by a prefix. For the ledger's rights,
// an account's name such as east/42 stands for that account alone.
func ParseGrant(right Right, prefix string) (Grant, error) {
	if right != LedgerRead && right != LedgerWrite {
		return Grant{right, prefix}, nil
	}
	if parts := accountName.FindStringSubmatch(prefix); parts != nil {
		number, err := strconv.ParseUint(parts[2], 10, 32)
		return Grant{right, stemOf(parts[1], number) + "}"}, err
	}
	if !groupPrefix.MatchString(prefix) {
		return Grant{}, fmt.Errorf("no account starts with %q: write a region as east/, or one account as east/42", prefix)
	}
	return Grant{right, prefix}, nil
}
