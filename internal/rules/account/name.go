package account

import (
	"regexp"
	"strconv"
	"strings"

	"tallybrook.example/leasekeeper/api"
)

// An account is numbered, as east/42 is, or named, as east/acct_1NfZ/reserve is. A named one is stored
// as number 0 of a region that is its name and a slash. So both kinds have the same keys, and the
// accounts of one merchant lie together under the prefix east/acct_1NfZ/.

// MaxNameBytes is the longest name of a named account, with its region.
const MaxNameBytes = 128

// The last part has a letter, so that no mistyped number, such as -7 or 42.0, is a name.
var nameForm = regexp.MustCompile(`^(?:[\w.:@-]+/)+[\w.:@-]*[A-Za-z][\w.:@-]*$`)

func isName(name string) bool { return len(name) <= MaxNameBytes && nameForm.MatchString(name) }

// SplitName reads an account of either kind. It does not check that a numbered one can exist.
func SplitName(name string) (region string, number uint32, ok bool) {
	if region, number, ok = splitNumbered(name); !ok && isName(name) {
		return name + "/", 0, true
	}
	return region, number, ok
}

func splitNumbered(name string) (region string, number uint32, ok bool) {
	slash := strings.LastIndexByte(name, '/')
	n, err := strconv.ParseUint(name[slash+1:], 10, 32)
	if slash < 0 || err != nil {
		return "", 0, false
	}
	return name[:slash], uint32(n), true
}

// IsNamed reports whether an account has a name in place of a number.
func IsNamed(region string, number uint32) bool {
	name, slashed := strings.CutSuffix(region, "/")
	return number == 0 && slashed && isName(name)
}

// Name returns what SplitName reads.
func Name(region string, number uint32) string {
	if IsNamed(region, number) {
		return region[:len(region)-len("/")]
	}
	return region + "/" + strconv.FormatUint(uint64(number), 10)
}

// InMessage returns the account that m stands for. Its name counts, if it has one that can be read.
func InMessage(m *api.Merchant) (region string, number uint32) {
	if m.GetName() != "" {
		if region, number, ok := SplitName(m.Name); ok {
			return region, number
		}
	}
	return m.GetRegion(), m.GetNumber()
}

// Stem returns what all the keys of an account start with.
func Stem(region string, number uint32) string {
	return string(AppendPadded([]byte(region+"/{"), int64(number), NumberDigits))
}

// PrefixOf returns the Stem of a numbered account, if name is that of one. A named account's keys start with its name.
func PrefixOf(name string) (prefix string, ok bool) {
	region, number, ok := splitNumbered(name)
	prefix = Stem(region, number)
	return prefix, ok && IsGroup([]byte(prefix+"}"))
}
