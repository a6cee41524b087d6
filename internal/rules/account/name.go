package account

import (
	"strconv"
	"strings"
)

// SplitName reads the name of an account, such as east/42. It does not check that such an account can exist.
func SplitName(name string) (region string, number uint32, ok bool) {
	slash := strings.LastIndexByte(name, '/')
	n, err := strconv.ParseUint(name[slash+1:], 10, 32)
	if slash < 0 || err != nil {
		return "", 0, false
	}
	return name[:slash], uint32(n), true
}

// PrefixOf returns what all the keys of the named account start with, if name is an account's.
func PrefixOf(name string) (prefix string, ok bool) {
	region, number, ok := SplitName(name)
	start := AppendPadded([]byte(region+"/{"), int64(number), NumberDigits)
	return string(start), ok && IsGroup(append(start, '}'))
}
