package account

import "testing"

func TestOnlyAnAccountsNameHasAPrefix(t *testing.T) {
	for name, want := range map[string]string{
		"west/7": "west/{00000007", "eu/west/99999999": "eu/west/{99999999",
		"west/": "", "7": "", "/7": "", "west/100000000": "", "west/-7": "", "west/{00000007}/1": "",
	} {
		if got, ok := PrefixOf(name); ok != (want != "") || ok && got != want {
			t.Errorf("PrefixOf(%q) = %q, %v; want %q", name, got, ok, want)
		}
	}
}
