package account

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/base/keys"
)

// MaxPosts is the most that one operation has.
const MaxPosts = 1024

// The store's limits on a key and a value.
const maxKeyBytes, maxValueBytes = 4 << 10, 1 << 20

// Check returns why op is invalid, or nil. It allocates only to report an error.
func Check(op *api.LedgerOp) error {
	if books := op.GetWhole().GetBooks(); books != nil && string(op.Account) == BooksKey {
		return nil
	} else if books != nil {
		return fmt.Errorf("a call about the books has the key group %s", BooksKey)
	}
	if retention := op.GetWhole().GetRetention(); retention != nil && string(op.Account) == RetentionKey {
		return nil
	} else if retention != nil {
		return fmt.Errorf("a call about retention has the key group %s", RetentionKey)
	}
	if op.GetWhole().GetFindRef() != nil {
		if !isRefKey(op.Account) {
			return fmt.Errorf("%.200q is not the key of a reference", op.Account)
		}
		return nil
	}
	if !IsGroup(op.GetAccount()) {
		return fmt.Errorf("%.200q is not the key group of an account, such as east/{00000042}", op.GetAccount())
	}
	if size := len(op.Account) + len(Entries) + maxNumberBytes - len("} "); size > maxKeyBytes {
		return fmt.Errorf("the account's keys would have %d bytes, and the limit is %d", size, maxKeyBytes)
	}
	switch call := op.Call.(type) {
	case *api.LedgerOp_Posts:
		return checkPosts(op.Account, call.Posts.GetPosts())
	case *api.LedgerOp_Balance:
		return nil
	case *api.LedgerOp_Entries:
		if read := call.Entries; read.GetLimit() == 0 || read.First < 0 || read.Last < 0 || max(read.First, read.Last) > MaxSeq {
			return fmt.Errorf("a read of entries needs a limit, and numbers from 0 to %d", MaxSeq)
		}
		return nil
	case *api.LedgerOp_Archived:
		return checkArchived(op.Account, call.Archived.GetIds())
	case *api.LedgerOp_Whole:
		return checkLegs(op.Account, call.Whole.GetTransfer())
	case *api.LedgerOp_Leg:
		return checkLeg(op.Account, call.Leg)
	}
	return errors.New("the ledger's call is empty, or of a kind that this version does not know")
}

// Writes reports whether op is a call that changes an account. Any other may still record the end of a hold, or of a day.
func Writes(op *api.LedgerOp) bool {
	switch call := op.GetWhole().GetCall().(type) {
	case *api.LedgerCall_Books:
		return call.Books.GetSet() != nil || call.Books.GetClose() != 0
	case *api.LedgerCall_Retention:
		return call.Retention.GetSet() != nil
	case *api.LedgerCall_Retired:
		return false
	case *api.LedgerCall_Rules:
		return ChangesRules(call.Rules)
	case *api.LedgerCall_Find, *api.LedgerCall_FindRef, *api.LedgerCall_Holds:
		return false
	case *api.LedgerCall_BalanceAt, *api.LedgerCall_State, *api.LedgerCall_Lookup, *api.LedgerCall_Answered, *api.LedgerCall_Older, *api.LedgerCall_Statement, *api.LedgerCall_Period:
		return false
	}
	return op.GetBalance() == nil && op.GetEntries() == nil && op.GetArchived() == nil
}

// MayTakeMore reports whether the node that is sent op may have to make further requests for it.
func MayTakeMore(op *api.LedgerOp) bool {
	return op.GetWhole() != nil || op.GetPosts() != nil && op.GetPosts().Upkeep == nil
}

// checkLegs checks only that a transfer names accounts, so that each can be trusted with a leg. t may be nil.
func checkLegs(first []byte, t *api.TransferCall) error {
	if t == nil {
		return nil
	}
	if int(t.Terms.GetPayer()) >= len(t.Legs) || !bytes.Equal(t.Legs[0].GetAccount(), first) {
		return errors.New("a transfer's first leg is in the account of its call, and its payer is one of its legs")
	}
	if original := t.Terms.GetReverses(); original != nil && !IsGroup(original.Account) {
		return fmt.Errorf("the original's account, %.200q, is not the key group of one", original.Account)
	}
	for i, leg := range t.Legs {
		if !IsGroup(leg.GetAccount()) {
			return fmt.Errorf("leg %d: %.200q is not the key group of an account", i, leg.GetAccount())
		}
	}
	return nil
}

// Rebuild is the refusal of an add for which GoesRoundRules holds, once the upgrade from release 0.4 is final.
const Rebuild = "this call of the ledger is made as in leasekeeper 0.4, which knows of no effective dates or closed periods: " +
	"rebuild the program with the client and ledger packages of this release"

// GoesRoundRules reports whether add is that by which general operations make an entry, or place a hold.
func GoesRoundRules(add *api.Add) bool {
	name := HeadKey
	if add.Fields == FundsFields && add.Field == OpenHoldsField {
		name = FundsKey
	} else if add.Fields != HeadFields || add.Field != SeqField {
		return false
	}
	stem, named := bytes.CutSuffix(add.Key, []byte(name))
	return add.Delta > 0 && named && IsGroup(add.Key[:len(stem)+len("}")])
}

// IsGroup reports whether key is REGION/{NNNNNNNN}, with a region that is not empty and has no '}'. Among
// another account's archived IDs there is no such group, and its keys could be in several ranges.
func IsGroup(key []byte) bool {
	number := len(key) - NumberDigits - len("}")
	if number <= len("/{") || string(key[number-len("/{"):number]) != "/{" || bytes.IndexByte(key, '}') != len(key)-1 {
		return false
	}
	for _, c := range key[number : number+NumberDigits] {
		if c < '0' || c > '9' {
			return false
		}
	}
	return keys.IsShared(key)
}

func checkPosts(group []byte, posts []*api.Post) error {
	if len(posts) == 0 || len(posts) > MaxPosts {
		return fmt.Errorf("the call has %d posts, and must have from 1 to %d", len(posts), MaxPosts)
	}
	for i, p := range posts {
		err := checkPost(group, p)
		if err == nil && OfHold(p) && len(posts) > 1 {
			err = errors.New("a hold must be alone in its call")
		}
		if err != nil {
			return fmt.Errorf("post %d: %w", i, err)
		}
	}
	return nil
}

func checkPost(group []byte, p *api.Post) error {
	switch id := p.GetId(); {
	case len(id) == 0 || len(id) > MaxIDBytes:
		return fmt.Errorf("an ID has 1 to %d bytes, not %d", MaxIDBytes, len(id))
	case bytes.HasPrefix(id, []byte(NotePrefix)):
		return fmt.Errorf("an ID may not start with %q", NotePrefix)
	case p.GetUnixMilli() < 0 || p.GetUnixMilli() > MaxUnixMilli:
		return errors.New("a post's time is in the years 1970 to 9999")
	case p.GetEffective() < 0 || p.GetEffective() > LastDay:
		return errors.New("a post's effective date is in the years 1970 to 9999")
	case len(p.Adjusts) > 0:
		return checkAdjustment(group, p)
	case p.HoldMillis == 0:
	case p.HoldMillis < 0 || p.HoldMillis > MaxHoldTime.Milliseconds() || p.Amount <= 0 || len(p.Data) > 0 || p.UnixMilli != nil || p.Effective != 0:
		return fmt.Errorf("a hold has an amount above zero, no data and no time, and lasts from 1 to %d ms", MaxHoldTime.Milliseconds())
	}
	longest := len(IDs)
	if p.HoldMillis != 0 {
		longest = len(DueHolds) + ClockDigits
	} else if StartsWithName(p.Data) {
		longest += len(KindNote)
	}
	if size := len(group) - len("}") + longest + len(p.Id); size > maxKeyBytes {
		return fmt.Errorf("the region and ID make a key of %d bytes, and the limit is %d", size, maxKeyBytes)
	}
	return CheckSize(p.Amount, len(p.Id), len(p.Data))
}

// CheckSize refuses an entry that could be too large for the store. It allows for the longest
// balance and times, so that every copy of a post gets the same answer.
func CheckSize(amount int64, idBytes, dataBytes int) error {
	const fixed = len(EntryTag) + 2*maxNumberBytes + WidthOfPoster + len("   ")
	var room [2 * maxNumberBytes]byte
	numbers := strconv.AppendInt(strconv.AppendInt(room[:0], amount, 10), int64(idBytes), 10)
	if size := fixed + len(numbers) + idBytes + dataBytes; size > maxValueBytes {
		return fmt.Errorf("the entry could have %d bytes, and the limit is %d", size, maxValueBytes)
	}
	return nil
}
