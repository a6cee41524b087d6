package auth

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/rules/account"
)

// MayUseAccounts returns an error unless the caller has the right to every account that a call
// to the ledger's service names. A call that names none is about all the accounts with its
// prefix, or about all that there are.
func (c *Caller) MayUseAccounts(class Class, req proto.Message) error {
	if err := c.Has(Client); err != nil || c.Rights == nil {
		return err
	}
	switch req := req.(type) {
	case *api.GetBooksRequest:
		return nil
	case *api.SetBooksRequest:
		return c.mayCallBooks(&api.BooksCall{Set: req})
	case *api.LowerFloorRequest:
		return c.mayLowerFloor([]byte(account.Stem(account.InMessage(req.GetMerchant())) + "}"))
	}
	if find, ok := req.(*api.GetTransferRequest); ok && find.Merchant == nil {
		return nil // The service checks the account to which the reference leads.
	}
	right := LedgerWrite
	if class == ReadsLedger {
		right = LedgerRead
	}
	accounts := accountsIn(req.ProtoReflect(), nil)
	for _, m := range accounts {
		if group := account.Stem(account.InMessage(m)) + "}"; !c.Rights.hasAccount(right, []byte(group)) {
			return c.lacks(right, fmt.Sprintf("the account %.200q", account.Name(account.InMessage(m))))
		}
	}
	var prefix []byte
	if listing, ok := req.(interface{ GetPrefix() string }); ok {
		prefix = []byte(listing.GetPrefix())
	} else if len(accounts) > 0 {
		return nil
	}
	if !c.Rights.hasPrefix(right.raw(), prefix) && !c.Rights.hasPrefix(right, prefix) {
		return c.lacks(right, fmt.Sprintf("every account that starts with %.200q", prefix))
	}
	return nil
}

// mayCallLedger returns an error unless the caller may send op, which has yet to be checked.
func (c *Caller) mayCallLedger(op *api.LedgerOp) error {
	if op.GetWhole().GetRetention() != nil {
		return c.mayUseRetention()
	}
	if c.Rights == nil {
		return nil
	}
	if books := op.GetWhole().GetBooks(); books != nil {
		return c.mayCallBooks(books)
	}
	if op.GetWhole().GetFindRef() != nil {
		return nil // See Narrow.
	}
	if op.GetWhole().GetRules().GetLowers() {
		return c.mayLowerFloor(op.GetAccount())
	}
	right, group := LedgerRead, op.GetAccount()
	if account.Writes(op) {
		right = LedgerWrite
	}
	if !c.Rights.hasAccount(right, group) {
		return c.lacks(right, fmt.Sprintf("the account %.200q", group))
	}
	for _, leg := range op.GetWhole().GetTransfer().GetLegs() {
		if !c.Rights.hasAccount(right, leg.GetAccount()) {
			return c.lacks(right, fmt.Sprintf("the account %.200q", leg.GetAccount()))
		}
	}
	if original := op.GetWhole().GetTransfer().GetTerms().GetReverses(); original != nil && !c.Rights.hasAccount(right, original.Account) {
		return c.lacks(right, fmt.Sprintf("the account %.200q", original.Account))
	}
	if (op.GetPosts().GetUpkeep() != nil || op.GetLeg() != nil) && !c.Rights.hasPrefix(Write, group) {
		// By claiming to have looked in the archive, it could have an ID paid twice. A lone leg would make money.
		return c.lacks(Write, fmt.Sprintf("the keys of %.200q", group))
	}
	return nil
}

// Narrow writes the caller's rights into op, if only the node that answers it can tell which account it is about. op may be nil.
func (c *Caller) Narrow(op *api.LedgerOp) {
	if find := op.GetWhole().GetFindRef(); find != nil && c.Rights != nil {
		find.Restricted, find.Prefixes = true, nil
		for _, g := range c.Rights.grants {
			find.Prefixes = append(find.Prefixes, []byte(g.Prefix))
		}
	}
}

func (c *Caller) mayUseRetention() error {
	if err := c.Has(Admin); err != nil {
		return fmt.Errorf("permission denied: retention decides where nodes write, so %w", err)
	}
	return nil
}

// mayCallBooks lets any caller read the books' terms. One that the settings bind must not be able to change them.
func (c *Caller) mayCallBooks(call *api.BooksCall) error {
	switch {
	case c.Rights.hasPrefix(Write, nil):
	case call.GetSet() != nil:
		return c.lacks(Write, "every key, which it takes to change the books' settings")
	case call.GetClose() != 0 && !c.Rights.hasPrefix(LedgerWrite, nil):
		return c.lacks(LedgerWrite, "every account, which it takes to close a period")
	}
	return nil
}

// mayLowerFloor keeps a caller that an account's floor binds from lowering it.
func (c *Caller) mayLowerFloor(group []byte) error {
	if !c.Rights.hasAccount(LedgerWrite, group) || !c.Rights.hasPrefix(Write, group) {
		return c.lacks(Write, fmt.Sprintf("the keys of %.200q, which it takes to lower a floor", group))
	}
	return nil
}

// HasLedgerRights reports whether the caller may use some accounts without the right to their keys.
func (c *Caller) HasLedgerRights() bool {
	return c.Rights != nil && slices.ContainsFunc(c.Rights.grants, func(g Grant) bool { return g.Right == LedgerRead || g.Right == LedgerWrite })
}

// raw returns the right to keys with which a caller could do all that one of the ledger's rights allows.
func (right Right) raw() Right {
	if right == LedgerRead {
		return Read
	}
	return Write
}

// hasAccount takes one of the ledger's rights, and an account's key group.
func (r *Rights) hasAccount(right Right, group []byte) bool {
	stem, isGroup := bytes.CutSuffix(group, []byte("}"))
	// A region with a brace could put the account's keys inside another account's archive.
	if isGroup && r.hasPrefix(right, group) && bytes.Count(stem, []byte("{")) == 1 && !bytes.Contains(stem, []byte("}")) {
		return true
	}
	var room [64]byte
	return isGroup && r.hasPrefix(right.raw(), group) && r.hasPrefix(right.raw(), append(append(room[:0], stem...), '~'))
}

// accountsIn appends every account that a message names at any depth, so that no new field can be overlooked.
func accountsIn(m protoreflect.Message, found []*api.Merchant) []*api.Merchant {
	if merchant, ok := m.Interface().(*api.Merchant); ok {
		return append(found, merchant)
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

// groupPrefix matches all that an account's key group can start with.
var groupPrefix = regexp.MustCompile(`^([^}]*|[^}]+/\{[0-9]{8}\})$`)

// ParseGrant returns the grant that an operator means by a prefix. For the ledger's rights,
// an account's name such as east/42 stands for that account alone.
func ParseGrant(right Right, prefix string) (Grant, error) {
	if right != LedgerRead && right != LedgerWrite {
		return Grant{right, prefix}, nil
	}
	if region, number, ok := account.SplitName(prefix); ok && account.IsGroup([]byte(account.Stem(region, number)+"}")) {
		return Grant{right, account.Stem(region, number) + "}"}, nil
	}
	if !groupPrefix.MatchString(prefix) {
		return Grant{}, fmt.Errorf("no account starts with %q: write a region as east/, or one account as east/42", prefix)
	}
	return Grant{right, prefix}, nil
}
