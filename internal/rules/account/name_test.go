package account

import "testing"

func TestOnlyAnAccountsNameHasAPrefix(t *testing.T) {
	for name, want := range map[string]string{
		"west/7": "west/{00000007", "eu/west/99999999": "eu/west/{99999999",
		"west/": "", "7": "", "/7": "", "west/100000000": "", "west/-7": "", "west/{00000007}/1": "", "west/acct_1": "",
	} {
		if got, ok := PrefixOf(name); ok != (want != "") || ok && got != want {
			t.Errorf("PrefixOf(%q) = %q, %v; want %q", name, got, ok, want)
		}
	}
}

func FuzzEachAccountHasOneName(f *testing.F) {
	for _, name := range []string{"east/42", "east/acct_1NfZ/reserve", "east/a//0", "east//0", "east/a/7", "east/-7", "a/b}", "east/a\n"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		region, number, ok := SplitName(name)
		if !ok {
			return
		}
		if again, same, _ := SplitName(Name(region, number)); again != region || same != number {
			t.Errorf("%q is %q and %d, whose name %q is %q and %d", name, region, number, Name(region, number), again, same)
		}
		if start, isAccount := Place([]byte(Stem(region, number) + HeadKey)); IsNamed(region, number) && (!isAccount || !IsGroup(start)) {
			t.Errorf("no listing would find %q", name)
		}
	})
}
